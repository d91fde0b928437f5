# A scarce budget could not be split over slow links

- **Found by** a model, the tester `ledger`.
- **How it showed:** With nodes 40 ms apart and steady denials, a split ended `unknown` for good.
- **Cause:** A split kept new claims back for a fixed 100 ms, which is less than the pending ones took.
- **Fix:** Each try that is put off doubles that time, up to 3.2 s.
- **Cost:** Over slow links, calls that need a claim get `busy` for that long before a split.
- **Test:** `SlowJudgementTest.aSplitThatWasPutOffKeepsClaimsBackForLongerNextTime`.
