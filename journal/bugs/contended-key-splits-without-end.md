# Calls on one key split their workspace

- **Found by** a model, the tester `t-core`.
- **How it showed:** 149 calls a second on one key made 19 ranges.
- **Cause:** Each waiter was counted as load again whenever it started over, so N calls counted as N * N / 2.
- **Fix:** An attempt is counted once.
- **Cost:** None. For real load on one position, see [checks-split-home-to-a-sliver](checks-split-home-to-a-sliver.md).
- **Test:** `SlowJudgementTest.aCallThatWaitsForItsKeyIsCountedOnce`.
