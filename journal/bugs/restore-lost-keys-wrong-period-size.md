# With lost keys, a period got the size of another time

**Found by** a model, the tester "operator", on real nodes.

**How it showed.** A period with limit 10,000 was restored with 1,000, and 4,000 of allowed work as overage.

**Cause.** A period was sized on first use, from the last resize alone. A line in doubt did not use it, so that came after later PUTs.

**Fix.** A period's limit is a function of all its limit's changes, worked out once at the end.

**Test.** `RestoreChangesTest.aPeriodWhoseKeysMayBeLostHasTheSizeOfItsTime`.
