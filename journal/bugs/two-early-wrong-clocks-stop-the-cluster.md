# Two wrong clocks that boot early stop the cluster

This bug is **open**.

**Found by** a model that tested clocks and `status` on real processes.

**How it shows.** After a power cut, two of five hosts boot 40 days ahead. One right host boots with them, and the other two 25 s later. In between, spent monthly limits admit work again on the ranges that have both wrong clocks.
Once all five run, none of 24 workspaces decides, even after a restart with all clocks right. 0.6.0 passes the same run. The log advises `--max-clock-jump-hours`, which has not been tried.

**Cause**, from reading the code. `unchallengedTime` lets two replicas stamp by their own clocks after 15 s, even against a third that is right. `hearStamp` spreads that stamp to the other nodes, and `allowsStart` then refuses the true time everywhere.

**Test.** [Its case](../../testing/known-issues/cases/two-early-wrong-clocks-stop-the-cluster.py) is expected to fail.
