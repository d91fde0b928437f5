# Long holds erased a subject's counters

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A team had holds from 120 different minutes, beside two limits by the minute. January's final usage of 700 then read 0, and 9 jobs could not grow.

**Cause.** A subject's row had to fit 16 KiB even with the longest numbers, so it kept 224 counters and silently dropped the oldest.

**Fix.** A table's value may have 511 KiB, with the same four bytes of header. From format 7 a row drops only what can no longer be read. Once it has 4,096 counters or 128 KiB, the leader answers `busy` to that subject's new keys and overrides. Its holds still grow and end.

**A wrong guess.** 64 KiB seemed enough. But 64 windows with the longest numbers take 40 KB, which leaves sure room for only about 250 counters.

**Cost.** Each call reads and writes the whole row, so a subject with thousands of counters is slower. Late reports are not refused, so with the largest amounts and thousands of new limits they could still outgrow a row. From format 8, a workspace may have only 512 such limits whose counters can be read (`SubjectRowBoundsTest`). A model then found by calculation that full windows on all of those could still pass the bound. From format 9 such a row shortens its windows to 16 slots, so that their oldest work leaves later, and drops no counter.

**Tests.** `LargeSubjectTest` and `SegmentedTableTest.valuesLargerThanASegmentComeAndGoBesideSmallOnes`.
