# A salvage made calls of 0.6.0 again by the rules of 0.7.0

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** On 0.6.0, a PUT turned rollover off by leaving it out. The cluster was upgraded, and that workspace's range was lost. After a restore with whole logs and a `format` line, rollover was on again.

**Cause.** The restore took an image's format to hold for all earlier time, and dropped a `format` line that said no more. But a lost range borrows another range's image, and its log is replayed from the start.

**Fix.** In `FormatEvidence`, the line also dates the time before an image. Without a line, a restore that replays a lost range asks for one if any image has a limit from an older format.

Asking after every loss was rejected, since a cluster that was founded on 0.7.0 has no upgrade to date. So if no limit from before the upgrade has survived, only the log can tell of it.
A mark in each ledger that it once had an older format would not help either. A new cluster begins at format 5 and rises once its nodes have met, so it could have that mark too.

**Tests.** `FormatsTest.soDoesEachCallOfALostRangeWhenTheOthersWereUpgraded` and `aLostRangeNeedsAFormatLineIfAnotherShowsAnUpgrade`.
