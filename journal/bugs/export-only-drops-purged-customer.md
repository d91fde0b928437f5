# `export --only` silently lacked a purged customer

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A customer with 400 of usage was set aside, purged, and then signed up again. `export --only` billed nothing and exited 0, while the whole export failed.

**Cause.** [The check for purges](export-omits-purged-workspace.md) came with the list of workspaces, which `--only` did not ask for.

**Fix.** `--only` reads that list too.

**Cost.** Purges leave no names, so `--only` also needs `--skip-purged` when the purged customer is not among its own.

**Test.** `ExportCommandTest.anExportOfThoseThatWereSetAsideFailsToo`.
