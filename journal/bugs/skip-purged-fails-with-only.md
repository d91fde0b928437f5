# `export --only` failed on a customer who had been purged

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The export advised `--skip-purged`, and then failed with `not_found`. The others that had been set aside could not be invoiced.

**Cause.** The names in the file were read whether or not the cluster still listed them.

**Fix.** Where the cluster reports a purge in that time, a name that it no longer lists is left out. Without a purge it is still an error, since the file may be from another cluster.

**Test.** `ExportCommandTest.oneThatWasSetAsideAndThenPurgedCanBeSkipped`.
