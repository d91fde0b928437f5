# A restore applied a plan to workspaces that had not got it

**Found by** a model that tested restores on real processes.

**How it showed.** A workspace that an apply had skipped was put on the new version, dated at the backup. So was one whose apply an earlier restore had undone. Both got false overage.

**Cause.** The restore made every apply again, however old, and the restored cluster then ran it once more.

**Fix.** An apply is made again only in workspaces that were copied before it ended. The restored cluster runs only one that was still under way. If an apply skipped some workspaces and has no line, those in doubt are named.

**Cost.** After an apply that only the log has, the plan's `skipped` reads 0.

**Tests.** `RestorePlansTest.anApplyThatAnEarlierRestoreUndidIsNotMadeAgain` and `aWorkspaceThatAnApplySkippedKeepsItsPlan`.
