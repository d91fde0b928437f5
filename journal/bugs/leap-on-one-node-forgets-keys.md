# One node's leap deleted its key records

**Found by** a model, the tester "time".

**How it showed.** Both clocks of one node of three leapt two days ahead. It deleted every record file, and later charged the keys again.

**Cause.** A known time stayed known until it had been outvoted for 5 s. The leap changed no offset, ended the probation, and fired the timer that
expires records.

**Fix.** By [the one rule](../clocks.md#the-rule), a time is known for 3 s of the monotonic clock after its last confirmation, so the leap itself ends
it. A node that has no witnesses counts a gap between two looks at the clock as 20 s at most, so its leap must last ten minutes.

**Not taken.** Counting the probation in looks on every node. A leap that a majority has confirmed cannot be told from time that has passed, and a
full disk would wait ten minutes more after a long freeze.

**Cost.** A node that hears no peer for 3 s has no time, and expires nothing.

**Test.** `AgreedTimeTest.aLeapOfBothClocksOfOneNodeIsNotBelievedForAnInstant`, `RetentionTest.aLeapOfBothClocksThatNobodyWitnessesMustLastToo`, and
the simulation's `CLOCK_LEAP`.

**A changed check.** The simulation's `FullUntilExpiry` skips 26 hours, which a node without witnesses cannot tell from a leap. There it now
lets the ten minutes pass before it demands the freed disk.
