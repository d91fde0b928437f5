# One machine's clock became the cluster's time

**Found by** a model that tested recovery on real processes.

**How it showed.** Three of five nodes shared a host, so each range had one replica there. After a power cut that host's clock was 40 days ahead. A spent monthly limit allowed as much again, and once the clock was put right nothing was decided.

**Cause.** Each node's address had one vote. A host, or a zone with one source of time, can have most of the nodes and still be a minority of every range.

**Fix.** A majority must now be one of the nodes, of their hosts and, if there are three or more, of their zones (`Electorate`).

**Not chosen.** One vote for each host, and none for nodes. With five replicas on three hosts, two small hosts would then outvote most of a range.

**Cost.** With only two hosts, neither can correct the other. While they disagree or one is down, no record is dropped, and if they start with different times nothing is decided until a clock is set.

**What no rule can tell.** Wrong clocks in two zones of three look the same as wrong clocks in the third. They are most of every range's clocks, which the promises exclude.

**Tests.** `AgreedTimeTest`: `aHostOrZoneWithMostOfTheNodesHasOneClock`, `aZoneWithMostOfTheNodesDrawsNoOtherAlongByAStepOrByDrifting` and `twoNodesOfOneHostDoNotOutvoteTheOnlyOtherHost`.
In a fifth of the simulation's seeds that have spare nodes, those nodes share the first one's host and clock.
