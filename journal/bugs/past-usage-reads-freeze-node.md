# One workspace's reads of past usage stalled the others

**Found by** a model, the tester "guards". 2,000 reads a second of 39 months ago, over 512 limits, made other tenants wait 6 to 8 s.

**Cause.** Such a read looks at 20,000 periods, several times, on the decision thread. Admission counted it as 8 charges, and a turn started up to 2,048.

**Fix.** `ReadAllowance` prices a read of the past, or of deleted limits, by its limits and periods. Each workspace may spend a tenth of the thread's
time on them, and gets `busy` beyond that: about 10 such reads a second, or 2,500 with two limits. The price is an estimate and not a measurement, so that the
simulation behaves the same and a pause is charged to nobody. Weighing reads against a turn's starts was dropped: calls start 64 at a time, before any is priced,
and a neighbour in the same range would have got one call a turn.

**It came back before 0.6.0.** On a crowded machine, others waited 8.5 s and 4.2 s. The price was for one walk through the periods, but a read made five, and seven if the workspace was split.
Those walks were two thirds of the decision threads' samples. `ReadablePeriods` now keeps a read's walks, which gave 2.1, 3.2 and 2.1 s. `Calendar` also computed each boundary twice,
and without that the waits were 1.1, 2.1 and 2.1 s. In the one such wait that was traced, the call was told that its range's log was behind.

**Tests.** `PastReadsTest`.
