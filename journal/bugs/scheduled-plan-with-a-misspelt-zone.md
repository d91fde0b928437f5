# A misspelt zone in a scheduled plan stopped a workspace for good

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A plan was put with "Europe/Pari", and a workspace was scheduled onto it. From that instant it answered `busy` to everything, and everyone's `export` failed.

**Cause.** Nothing checked a plan's zones. The leader could not work out the due change's periods and so never logged it, and every other call waits for a due change.

**Fix.** A plan's PUT checks its zones, and so does a PUT that schedules a change or gives a stored plan. From format 9 a due change that cannot be made is logged as `RefuseWaitingChange`, so a workspace that is stuck comes free with the upgrade. A restore that replays such a change refuses it too. A first call on a default plan that 0.8.0 stored with such a zone gets `busy` with the limit and the zone, until the plan is mended.

**Cost.** A leader whose JDK lacks a zone that the others know refuses the due change, where it used to wait for another leader.

**Tests.** `WaitingChangesTest`, and `testing/fixed-faults/scheduled-plan-with-a-misspelt-zone-stops-a-workspace-for-good.py`.
