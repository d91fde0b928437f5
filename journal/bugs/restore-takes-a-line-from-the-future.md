# A line from a fast clock made a restored cluster refuse new keys

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** One line was 50 s ahead. For 46 s after the restore, every new key with `first_sent_at` got `too_old`.

**Cause.** A line may be a minute ahead, and the restore moved every range's time there and ended at that time.

**Fix.** The restore waits until every range's own time has reached the last line.

**Cost.** It may wait for up to a minute.

**Tests.** `RestoreWorkTest.aLineFromAFastClockMakesNoNewKeyTooOld` and `restore-takes-a-line-from-the-future.py`.
