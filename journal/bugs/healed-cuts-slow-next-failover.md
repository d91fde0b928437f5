# After healed cuts, a frozen leader's failover took 7 s

**Found by** a model, a tester of the core, before 0.5.0. No release has it.

**How it showed.** Each follower of three was cut off for 3.5 s in turn. The leader froze 0.8 s later, and some workspaces decided nothing for 7.2 to 7.4 s. On 0.4.0 that took 1.2 s.

**Cause.** The [fix for starved leaders](slow-peer-election.md) made a follower wait twice as long as its leader had last been silent. A follower's own cut counts as such a silence.

**Fix.** The two look alike until the leader is heard, and differ afterwards: a starved leader falls silent again. So the measured wait ends once the leader has been prompt for 0.6 s. Only a doubling lasts the full 5 s, as on 0.4.0. The script now gives 1.2 s in three rounds of three.

**Not tried.** Using the measured wait only on a repeat. A starved leader would be given up on twice, and two cuts of one follower would still give 7 s.

**Cost.** A failover can take up to 8 s if the leader fails within 0.6 s of the end of every follower's long cut. Beside a leader that runs in longer bursts, the timeout only doubles.

**Test.** `ElectionTest.healedCutsOnlyDoubleTheNextFailover`.
