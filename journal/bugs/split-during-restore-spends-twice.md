# A split during a restore handed out budget that the work had spent

**Found by** a model, a tester, on real nodes.

**How it showed.** The logged work had used up a limit. The workspace was split while it loaded, and new charges were allowed. Holds that expired in a range that was split off earlier did the same.

**Cause.** The work was loaded as overage beside free budget, and home repaid it only as the restore ended. A split shared that free budget out first. And a holder did not know that home was in debt, so it spent what its holds freed.

**Fix.** The command pays the overage from what is free before it loads a period. A period that still has overage and open holds gets a `DEBT` item in every range of its workspace, which gathers the budget at home before any range opens.

**Rejected.** Raising the debt when a period is applied would have replayed the logs of 0.4.0 to another state.

**Test.** `RestoreTargetTest.aSplitOfTheNewClusterFreesNothingThatTheWorkHasSpent`.
