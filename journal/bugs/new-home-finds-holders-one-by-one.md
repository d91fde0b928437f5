# A new home found its holders one by one

- **Found by** a model, the tester `ledger`.
- **How it showed:** With 256 ranges and nodes 20 ms apart, the first read after a handover took over 9 s.
- **Cause:** A holder that never asked for budget was asked only once its predecessor had answered.
- **Fix:** When an answer shows an unknown holder, home also asks all that follow it in its node's routes.
- **Cost:** None known. A reader's wait of 1 s [now grows over slow links](far-voter-starves-reserves.md).
- **Test:** `SlowJudgementTest.aNewHomeAsksTheHoldersInItsRoutesAtOnce`.
