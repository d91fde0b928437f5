# One open hold blocked every customer's invoice

**Found by** a model that used the product as a billing team would.

**How it showed.** A job held budget across the month's end, and `export --ended-between` printed nothing for anybody, for a day.

**Cause.** An export was all or nothing, so that no script could bill from half a file.

**Fix.** That default stays, and its error names the workspaces and the way on: `--set-aside FILE` exports the others, and
`--only FILE` later gives the rest.

**Not taken.** Leaving out single rows, and later subtracting the first export: a row has no identity, since a deleted limit and
its successor can share name, meter and bounds. A whole workspace is also what an invoice needs. One file that each run rewrites:
if a run's output is lost after the file was written, so is the list. Hence the file is never overwritten.

**Cost.** None.

**Test.** `BillingCommandsTest.aWorkspaceWithAnOpenHoldIsSetAsideAndLaterExportedAlone`.
