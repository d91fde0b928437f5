# A restore took images of different ages for one

**Found by** a model that tested the operator's tools. After a backup in parts, customers got a later default plan, and `plans apply` passed over some. A salvage skipped changes and overrides, paid work with ended credit, and ignored a lost range's lines from before an earlier restore.

**Cause.** Each rule asked the newest image whether it had a change, though the state lay in an older one.

**Fix.** Defaults and overrides go by the age of their own workspace's image, and the plans' counter starts above every version that a workspace has. Where only a lost home knew a takeover or the end of credit, the period is named. So is credit that ended while a hold may have kept it.

**Cost.** More periods are named after a salvage.

**Test.** `RestoreLossTest.aSalvageNamesWhatOnlyTheLostHomeKnew`. For the credit that a hold kept, `RestoreCreditsTest.creditThatAHoldKeptUntilItsTakeBackLeavesTheNextPeriodUndetermined`. Both show only that the period is named. `RestoreMixedAgesTest` has the others:

- `aSignUpBetweenTwoPartsKeepsTheDefaultPlanOfItsTime`
- `anApplyReachesAWorkspaceThatWasCopiedAfterThePlans`
- `aSalvageKeepsOverridesFromBeforeAnAnchorThatASurvivorSaw`
- `aLostRangeGetsItsLoggedLimitsFromBeforeAnEarlierRestore`
