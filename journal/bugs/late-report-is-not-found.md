# A late report got `not_found` within a day of its last bill

**Found by** a model that tested 0.8.0 at the edge of the retention.

**How it showed.** A job outlasted its hold and reported every ten hours. After 30 hours it got `not_found`, recorded all its work under another key as the manual says, and was billed 1,100 for 600.

**Cause.** Late bills lie at positions that follow from the hold's record, and do not keep that record alive.

**Fix.** From format 9 a late bill also leaves an empty record at a position that follows from the key alone, at most once in ten minutes. A report or commit that finds no record looks there, and answers `too_old`.

**Not chosen.** Answering `too_old` from a day after the hold's end helps only a caller that asks before the record is dropped. Storing the hold's record again would give the feed its row twice, and the search for the newest bill needs the earlier ones too.

**Cost.** One more small record, and one more look-up for a report or commit of an unknown key. A key whose last bill is older than the retention is still forgotten, so only the reserve's `first_sent_at` guards it.

**Tests.** `ReportTest.aKeyWithARecentBillIsNotTakenForUnusedOnceItsHoldIsForgotten`, and `late-report-is-not-found-within-a-day-of-its-bill.py`.
