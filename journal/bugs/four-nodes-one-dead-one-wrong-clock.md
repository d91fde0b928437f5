# Two right clocks of four lost the time beside a dead node and a wrong one

**Found by** a model, the tester "t-ident". The new rule for time brought it: nothing was decided until the repair, 32 s after the death.

**Cause.** Two of four are no majority, and one objection ended the rule that leaves silent voters out.

**Fix.** Half of the voters suffice if they outnumber the objectors. While wrong clocks are a minority, any half includes a right one. Two against two still refuse.

**Not chosen.** A majority of those who answer. Two sleepers of five would then outvote one right node while the other two were slow.

**Left as it is.** A node of 0.4.0 does not report the time that it carries. If its clock is wrong and the third node is down, an upgraded node sees a tie and refuses
(`upgrade-beside-wrong-clock`). No fix is possible on the new node, so the changelog says to check the clocks first.

**Still open.** If all three restart, none finds a time until the wrong clock is set (seed 66102574). `twoOfFourThatHaveAllRestartedDoNotOutvoteOneBesideADeadOne` shows it.

It is not the only behaviour that keeps the promises: if one clock at most is wrong, the two that agree are right. But after a restart no node has watched that time pass, and
a node cannot tell this from two equally wrong clocks beside a right one and a dead one. Machines that start together can share an error. Believing them could stamp up to 180 days ahead, which nothing undoes,
while the stall ends when one clock is set. So it stays. `status` says that the ranges wait for "an agreed time" (`AgreedTimeTest.statusSaysWhenOnlyTwoClocksOfFourAgreeAfterARestart`), and the runbook says to put the clocks right.

**Cost.** None.

**Test.** `MajorityClockTest.twoOfFourOutvoteOneBesideADeadOneButNotTwo`.

**Settled in 0.6.0:** [a minority of the clocks has no time](../minority-of-clocks.md). Release 0.7.0 [lets most of a range go on](largest-zone-takes-the-time-along.md) after all.
