# A follower got `too_old` though no row had expired

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A follower that was killed in its first catch-up, and came back 17 hours later, was refused for good, with 10,000 of 12,000 rows.

**Cause.** A cursor was judged by the start of its span, which may be many hours before its first row.

**Fix.** It is refused only if the node has really dropped a record from after that start, which was still within the retention when the reader began. That is checked after the page is read, so an expiry cannot come between.

**Cost.** None.

**Tests.** `LineItemsTest.aFirstPassMayTakeAsLongAsItsRowsAreKept`, and `follower-gets-too-old-though-no-row-expired.py`.
