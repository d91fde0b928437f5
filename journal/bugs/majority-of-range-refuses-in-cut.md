# The small side of a cut refused, though it had most of a range

**Found by** a model that read the changed tests, and shown on real processes by another.

**How it showed.** Five nodes were cut two from three. A workspace with two replicas on the small side got `busy` on both sides.

**Cause, fix and cost.** They are those of [the loss of the largest zone](largest-zone-takes-the-time-along.md).

**Test.** `LeapingPairTest.inACutTheyGoOn`.
