# A resent commit was billed twice once a duplicate had retaken its lost key

**Found by** a model that tested [an earlier fix](closed-key-leaves-job-unbilled.md).

**How it showed.** A commit of 700 got through, its answer was lost, and a backup had it. After `restore --skip-damaged-keys` the job was delivered again, got a new hold and did no work.
The first scope's resend found that hold released or expired, and recorded its work: 1,400 billed. If the hold was still open, the resend committed it, with the same result.

**Cause.** A call's `first_sent_at` was compared with the restore only if its key was unknown.

**Fix.** Where a restore lost keys, a call first sent before it ended gets `too_old` if its key was decided after it. That is what it gets if nobody has used the key since.

**Not taken.** Refusing only a commit whose new hold has ended, which misses the open hold. Refusing where no keys were lost: usage lacks that work, so it is billed.

**Cost.** Such a commit is refused even if it never reached the old cluster. The clients log it as unbilled.

**Limits, by reading.** A commit without `first_sent_at` cannot be told from the new hold's own. A cluster knows only its last restore, so a second one takes the new hold for the original.

**Tests.** `RestoreLossTest.aLostKeyThatIsUsedAgainDoesNotAnswerForItsFirstUse`, and the two after it for commits that must still be billed.
