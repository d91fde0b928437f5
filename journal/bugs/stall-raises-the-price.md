# A stall of one second made a leader look slow

**Found by** a model that ran `HotLeaderTest` on 40 seeds, where the test had three. Five failed at 0.6.0, and only seed 22 did later. A hot range left its leader four seconds after a stall of one second. No answer was wrong.

**Cause.** A node's price rises when six of its last eight samples are high. The stall gave five of them, so one noisy sample was enough, and also set the new price. In seed 22 the samples were 1.22, 1.24, 0.91, 8.15, 10, 10, 10 and 3.93. The price became 1.24 where the truth was 1.03, and a price falls only slowly.

**Fix.** The latest samples raise no price while the sixth lowest is over three times the third lowest. A slowness that lasts soon gives samples that agree, and the median of 15 s still catches one that comes and goes.
I first asked for seven high samples of eight. Seed 22 had two noisy ones, and still failed. I then guessed that the machine's true price had drifted, and a trace showed that it had not.

**Cost.** A machine whose samples swing that widely is found slow only by the median of 15 s.

**Test.** Seed 22 of `HotLeaderTest.aSmallDifferenceOrABriefOneMovesNothing` fails without the fix. Seeds 1 to 40 now pass. It was not tried on real processes.
