# After a zone was lost, restarts left no agreed time

**Found by** a model that tested the operator's tools.

**How it showed.** Two of four nodes were lost and removed. After the other two were restarted in turn, every call got `busy`, though all clocks were right.

**Cause.** Silent witnesses counted against every time, and two of four are no majority.

**Fix.** None of its own. By [the rule](../clocks.md#the-rule), silent voters are left out while one peer has kept the time and none objects.

**Left.** If both restart at once, neither has kept a time, and they wait.

**Test.** `AgreedTimeTest.theHalfOfAClusterThatIsLeftKeepsTheTimeThroughRestartsInTurn`.

**Checked** by a model that did not write this. That wait outlasts a `vouch` and the removal of the lost nodes. It ends once an empty node starts in the place of one. It is a choice, as [with one wrong clock of four](four-nodes-one-dead-one-wrong-clock.md): machines that start together can share an error.
`AgreedTimeTest.theHalfThatIsLeftWaitsForAThirdClockAfterRestartingAtOnce` shows it. No fix was tried.

**Settled in 0.6.0:** [a minority of the clocks has no time](../minority-of-clocks.md). Release 0.7.0 [lets most of a range go on](largest-zone-takes-the-time-along.md) after all.
