# A restore made a PUT again that a plan had undone

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A PUT of 1,000 without a `version`, then a plan with 300, then the backup. The restored limit was 1,000, and nothing was named.

**Cause.** The backup was taken to have a PUT only if its limit was as that PUT left it. With no other candidate, the choice counted as sure however far the times contradicted it.

**Fix.** A backup that has a logged change of the workspace has every PUT that was answered before that was sent. Without such a line, a PUT that the times put before the backup, and that a plan may have undone, is not made again, and its limit is named.

The random customers then showed its mirror. A later PUT without a version that asked for what the backup had was taken for idle, so a deletion of the workspace after it missed its limit. It now counts among the changes that the workspace's own meet.

**Cost.** None was found.

**Tests.** `RestorePlansTest.aPutWithoutAVersionThatAPlanHasUndoneIsNotMadeAgain`, seed 20,003 of `RestoredCustomersTest`, and `restore-repeats-put-that-a-plan-has-undone.py`.
