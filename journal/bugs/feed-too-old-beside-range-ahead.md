# A new reader of the feed got `too_old` for as long as one range's time was ahead

**Found by** seed 72047428 of the simulation at `85d1b5ea`.

**How it showed.** A healed cluster never finished reading the feed. Each read without a cursor got as far as one range, was refused there, and began again.

**Cause.** Every clock had been ahead for a while, and one range had stamped that time. A reader is excused in its first hour, but that hour was measured from one range's time to another's.

**Fix.** Both ends of the hour go by the node's agreed time, as the expiry of records does.

**Cost.** None.

**Tests.** `LineItemsTest.aNewReaderIsNotTooOldForARangeWhoseTimeRanAhead`.
