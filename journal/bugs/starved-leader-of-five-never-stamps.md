# A starved leader in a cluster of five never stamped

**Found by** a model that tested the fix for [small shared leaps](two-leap-a-little.md), which caused it. No release has it.

**How it showed.** Five real nodes had a round trip of 200 ms, and a leader ran for 150 ms in every 2 s.
With three nodes dead, its ranges decided nothing in 45 and in 70 s, though each had its majority. With one dead they waited 20 s. No answer was wrong.

**Cause.** Each waking ends a gap, and only answers to later questions bear it out. They were read at the next waking, after the next gap.
So the leader never stamped. It still knew the time, so it kept its ranges.

**Fix.** A node whose gaps have kept it from stamping for 3 s is unfit to lead, like one without the time, and hands its ranges over 3 s later. The rule for stamps is unchanged.

**Failed attempt.** The first called a node unfit whenever it could not stamp at a tick. A starved leader with near peers stamps later in each waking, but was called unfit too.
It allowed 265 of 1,200 charges in `aNeededLeaderThatRunsOnlyEveryTwoSecondsGoesOn`.

**Cost.** Such a leader's ranges wait for the handover. On real processes the longest wait was 14 s, with three nodes dead and with one (one run each). Before the fix for leaps they decided every 4 s.

**Test.** `LeapingPairTest.oneWhoseRoundTripOutlastsItsWakingHandsOver`, which allows no charge without the fix.
