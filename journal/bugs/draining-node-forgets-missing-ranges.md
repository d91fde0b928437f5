# A draining node became ready although it lacked 13 ranges

**Found by** the simulation, in seed 6799 of `6a9e7859` with `--lanes 0.4`.

**How it showed.** A node that had missed a split came back from a power cut while it was being drained. It said that it was ready, although 13 ranges without a leader counted on its vote.

**Cause.** The node asks its peers, in rounds, which ranges it lacks. One peer named those 13. The drain then took away the last range that the node shared with that peer, so the next round did not ask it, and found nothing.

**Wrong guess.** We first thought that the peer had been silent during the round, and repeated any round in which a new replica had appeared. The seed still failed. Printing each round showed the cause at once.

**Fix.** A peer that names a missing range is asked in the next round too. That costs one call.

**Test.** The seed passes on that commit with the fix. The fault needs a move within one round of 250 ms, and no test in CI reaches it.
