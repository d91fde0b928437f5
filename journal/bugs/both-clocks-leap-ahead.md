# A node whose clocks leapt ahead stamped that time for good

**Found by** a model, the tester "history".

**How it showed.** Both clocks of one node leapt 35 days. Half of the workspaces kept that time, spent a month again and lost their holds.

**Cause.** The node defended its time for 5 s, and followers refused only a leader that was behind.

**Fix.** [The one rule](../clocks.md#the-rule). Followers refuse a leader that is 700 ms off either way, a follower in doubt is no witness, and a
correction either way ends the term with what it had not stored.

**Cost.** None in speed. It left [a leap of under 3 s](small-leap-beside-far-voter.md) over slow links.

**Test.** `TimeWitnessTest`: `whatALeaderThatIsAheadStampsIsNeverStored`, `aLeaderThatIsAheadIsNotConfirmedOverSlowLinks` and
`aFollowerThatDoubtsItsTimeIsNoWitness`; the simulation's `CLOCK_LEAP`.
