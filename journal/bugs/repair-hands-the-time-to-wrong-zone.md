# Repair hands the time to a zone with wrong clocks

This bug is **open**.

**Found by** a model that tested clocks and `status` on real processes.

**How it shows.** Five nodes run in zones a, a, a, b and c. The node in c dies, and zone a's clocks leap 50 minutes. Decisions are soon stamped 3,000 s ahead, so a hold of 40 minutes expires and its room is spent again. The other nodes take up the wrong time, and `status` says `healthy`. Clocks that run 8% fast also get their time stamped.

**Cause**, from reading the code. Repair goes on without an agreed time, and rebuilds c's replicas on nodes whose clocks b disputes. Zone a then has most of every range. The dead node leaves the `Electorate`, which has two zones left and so stops counting by zone.

**Test.** [Its case](../../testing/known-issues/cases/repair-hands-the-time-to-wrong-zone.py) is expected to fail.
