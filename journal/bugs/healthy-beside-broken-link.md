# `status` was healthy beside a broken link

**Found by** a model that tested recovery on real processes.

**How it showed.** Two nodes of three could not reach each other, and the ranges were idle. `status` said `healthy`. When the third node was stopped, nothing was decided.

**Cause.** Only a follower that was behind showed a broken link, and an idle range has none.

**Fix.** A node reports the peers that have answered no heartbeat for 3 s (`DeadLinks`). Two nodes that name each other are a [risk](healthy-though-a-zone-may-not-go.md).

**Not chosen.** The reports' list of silent peers. It goes by lanes, though heartbeats go to only one lane of a node, and it names a peer after one failed call.

**Cost.** A node of 0.6.0 reports no such peers, so its links are not checked during the upgrade.

**Test.** `ReportedHealthTest.aBrokenLinkBetweenIdleReplicasIsNamed`, with a cut in one direction and in both.
