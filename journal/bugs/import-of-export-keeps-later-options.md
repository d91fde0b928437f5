# Importing an export kept options that were turned on later

**Found by** a model that tested [an earlier fix](put-turns-off-omitted-fields.md). No release had it.

**How it showed.** Limits were exported, and a rollover and alerts were then turned on. Importing the export succeeded, and left both on.

**Cause.** The export left out the options that were off, and an import now keeps what a row leaves out.

**Fix.** The export writes every option, with `0`, `false`, `none` or `[]` for one that is off. The first try failed in CSV, where the export writes `'none`, so the import now reads that too.

**Cost.** Exports are longer.

**Test.** `BillingCommandsTest.importingAnExportEndsLaterOptions`, for CSV and JSON.
