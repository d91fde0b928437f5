# Two wrong clocks that boot early stop the cluster

**Found by** a model that tested clocks and `status` on real processes.

**How it showed.** After a power cut, two of five hosts boot 40 days ahead. One right host boots with them, and the other two 25 s later. In between, spent monthly limits admit work again on the ranges that have both wrong clocks.
Once all five run, none of 24 workspaces decides, even after a restart with all clocks right. 0.6.0 passes the same run. The log advises `--max-clock-jump-hours`, which has not been tried.

**Cause**, from reading the code. `unchallengedTime` lets two replicas stamp by their own clocks after 15 s, even against a third that is right. `hearStamp` spreads that stamp to the other nodes, and `allowsStart` then refuses the true time everywhere.

**Fix.** [A minority's time gains nothing](../minority-of-clocks.md#the-rule). It begins only within the limit on jumps of the latest stamp, so its stamps cannot lock the true time out. Until more clocks prove it, any believable objection ends it.

**Not chosen.** Letting a majority start far behind a stamp would undo the guard against a whole cluster that boots in the past. Waiting longer than 15 s only moves the fault.

**A wrong guess.** The first version also let an objection stop two nodes on one host against a third on another. They are no minority by any count, and `RisksTest` failed.

**Cost.** If most of the cluster is gone, and the rest restart together over an hour after the last decision, they wait for another node or a higher `--max-clock-jump-hours`.

**Tests.** `AgreedTimeTest`: `twoWrongClocksOfFiveThatStartEarlyHaveNoTime`, `aTimeThatTwoOfFiveBeganAloneEndsWithTheFirstObjection` and `twoRightClocksOfFiveStartBesideOneThatIsFarFromEveryStamp`. On real processes all 11 workspaces with most clocks right then decided, and none passed its limit.
