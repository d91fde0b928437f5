# Two nodes of five that leapt by 1 to 3 s stamped that far ahead

**Found by** the model that fixed [larger leaps](two-leap-while-cut-off.md), and left open then.

**How it showed.** On real processes a leader and one follower were cut off, and both clocks of both leapt by 2 s. All 747 charges of the next 8 s were stamped over a second ahead.
In the simulation it needs no cut: they do so until the others' answers arrive.

**Cause.** There were three.

- Only a gap of over 3 s counted as a possible leap.
- Votes from before the gap still counted. They are offsets from the monotonic clock, so they leapt with it.
- Nodes of one zone share no range. So two of five can be half of each other's voters, and half were thought to include a right clock.

**Fix.** A node reports any gap of over a second until answers to later questions bear it out: those of half its voters, or of one that has no such gap itself. Two are never half in a cluster of five or more.
Fewer than half have a time only if one of them has no such gap. Where two are a minority, a leader stamps nothing until its gap is borne out, and calls wait at the `TimeGate`. It still serves as a witness.

**Failed attempts.** The first counted voters only, and still failed all seven leaps of `LeapingPairTest`, which showed the third cause. The second answered `busy` until the gap was borne out.
A leader that runs every 2 s finds its calls on waking, so it allowed 835 a minute of 1,200. With the wait it allows 1,191.

**Not chosen.** One second in place of three everywhere. The half of a cluster of four that has lost a zone would then stop after a short shared pause.

**Cost.** A cut-off minority whose nodes are all paused together for over 1 s, not 3 s, refuses until it hears more of its peers, and `status` says that it waits for an agreed time.
In a cluster of five or more, a leader's calls wait one more round trip after a pause of over a second. A node of 0.4.0 reports no gap.

**What is left.** Clocks that run fast together, or gain in steps of under a second, leave no gap. To the two, such a run is the same as a plain cut.
Only refusing in every cut would prevent it, and deciding is promised wherever a range's majority can talk. Two also suffice for a node that has only two peers, since they are most of its voters.

**Tests.** `LeapingPairTest`, whose seven leaps fail without the fix, and whose `clocksThatRunFastTogetherInACutPutNoStampAhead` shows what is left.
`AgreedTimeTest`: `twoOfFiveThatLeapALittleWhileCutOffHaveNoTimeUntilTheCutEnds` and `theHalfThatIsLeftGoesOnAfterASharedPauseOfTwoSeconds`.

**Settled in 0.6.0:** [a minority of the clocks has no time](../minority-of-clocks.md). Release 0.7.0 [lets most of a range go on](largest-zone-takes-the-time-along.md) after all.
