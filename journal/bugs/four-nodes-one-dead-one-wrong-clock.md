# Two right clocks of four lost the time beside a dead node and a wrong one

**Found by** a model, the tester "t-ident". The new rule for time brought it: nothing was decided until the repair, 32 s after the death.

**Cause.** Two of four are no majority, and one objection ended the rule that leaves silent voters out.

**Fix.** Half of the voters suffice if they outnumber the objectors. While wrong clocks are a minority, any half includes a right one. Two against two still refuse.

**Not chosen.** A majority of those who answer. Two sleepers of five would then outvote one right node while the other two were slow.

**Left as it is.** A node of 0.4.0 does not report the time that it carries. If its clock is wrong and the third node is down, an upgraded node sees a tie and refuses
(`upgrade-beside-wrong-clock`). No fix is possible on the new node, so the changelog says to check the clocks first.

**Still open.** If all three restart, none finds a time until the wrong clock is set (seed 66102574). `expectedToFailTwoOfFourThatHaveAllRestartedOutvoteOneBesideADeadOne` shows it.

**Cost.** None.

**Test.** `MajorityClockTest.twoOfFourOutvoteOneBesideADeadOneButNotTwo`.
