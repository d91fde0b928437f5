# One stuck copy slowed a whole repair

**Found by** a model that read the rule for [repairs on starved nodes](repair-starves-its-sources.md).

**How it showed.** In the model, a leader's seven other ranges took 45 s to repair beside a copy to a stalled disk.

**Cause.** The next copy waited 5 s after the last had begun while any move was under way, even if that last one had ended.

**Fix.** It waits only for the last copy. Those ranges now take 5.6 s.

**Cost.** None is known.

**Test.** `RepairTest.aCopyThatIsStuckThereHoldsUpTheOthersOnlyOnce`. It was not tried on real processes.
