# A server that slowed down kept its part of a hot workspace

**Found by** a model, in traces of 24 servers. Two or three such servers had most of the slowest calls.

**Cause.** Slices moved only by their width, or for an overload. An [earlier rule](../split-by-steps.md#what-failed) flapped, since the follower that took the slice had too many, and gave it back to a node that balancing had just emptied.

**Fix.** A node whose price has been 30% above the median for 2 s hands a slice in each tick to a quick follower, or else copies one away. It then refuses slices until it is within 10% of the median, unless their giver is overloaded. An operator's number of servers still holds.

**Cost.** A crew may be left with two leaders. While the I/O threads have room, a price within 30% of the mean counts as the mean, so there only a machine that is about 70% slower counts as dear.

**Tests.** `FullFleetTest.aTakerThatTurnsSlowLosesItsSlice` and `aMemberOfTheCrewThatTurnsSlowLosesItsSlicesForGood`. No real server was slowed to try it.
