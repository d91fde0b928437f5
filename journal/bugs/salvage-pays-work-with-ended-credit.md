# A salvage let ended credit pay for later work

**Found by** a model that tested restores on real processes. It was a known issue.

**How it showed.** A split workspace's home came from the backup, and its holders from survivors. Work after the credit's end was restored as used, and not as overage.

**Cause.** All that the holders had used was counted before the events that home's image lacked.

**Fix.** A later holder's usage is made again at the times of its lines. See [the replay](../restore-replay.md).

**Cost.** None was found.

**Tests.** `RestoreLossTest.aSalvageMakesAgainWhatOnlyTheLostHomeKnew`.
