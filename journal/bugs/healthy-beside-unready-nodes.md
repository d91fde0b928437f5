# `status` was healthy beside nodes that were not ready

**Found by** a model that recorded real clusters under faults, in three runs.

**How it showed.** After a power cut during moves and merges, `status` said `healthy` while one or two nodes were not ready.

**Cause.** Those nodes waited for replicas that no range's descriptor gave them. `status` judged only the voters of each range.

**Fix.** Each node reports whether it is ready, and one that is not is a [risk](healthy-though-a-zone-may-not-go.md), whatever the reason. That also covers a follower that has no time.

**Cost.** `healthy` can follow a node's readiness by one report. The wait itself is unchanged: an empty replica with no leader is dropped after 30 s.

**Tests.** `RisksTest.soIsANodeThatIsNotReady`. The simulation's `StatusCheck` refuses `healthy` beside any member that has been unready for longer than a report may be old.
