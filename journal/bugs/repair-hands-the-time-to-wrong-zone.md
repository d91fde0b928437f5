# Repair hands the time to a zone with wrong clocks

**Found by** a model that tested clocks and `status` on real processes.

**How it showed.** Five nodes run in zones a, a, a, b and c. The node in c dies, and zone a's clocks leap 50 minutes. Decisions are soon stamped 3,000 s ahead, so a hold of 40 minutes expires and its room is spent again. The other nodes take up the wrong time, and `status` says `healthy`. Clocks that run 8% fast also get their time stamped.

**Cause**, from reading the code. Repair goes on without an agreed time, and rebuilds c's replicas on nodes whose clocks b disputes. Zone a then has most of every range. The dead node leaves the `Electorate`, which has two zones left and so stops counting by zone.

**Fix.** [A minority's time gains nothing](../minority-of-clocks.md#the-rule). A move is refused if it would give most of a range's votes to a time of day that most of them do not show now, unless enough clocks prove that time. Repairs and drains choose another node, and `status` names nodes that share a wrong time.

**Not chosen.** Stopping repair only while the time is disputed. A zone whose clocks were merely set follows its peers and disputes nothing, so it would get the range, and its step would be followed within ten minutes.

**Cost.** While only such nodes are left to take it, a range stays a replica short. Clocks that go wrong after the repair are most of that range's clocks, which the promises exclude.

**Tests.** `AgreedTimeTest`: `noRepairGivesAZoneWithWrongClocksMostOfARangeUntilTheyAreMended` and `aRepairFindsARightClockForARangeThatHasAWrongOne`. On real processes the case then stamped nothing ahead.
