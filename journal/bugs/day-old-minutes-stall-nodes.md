# Reads of a day-old workspace stalled its node

- **Found by** a model, the tester `ledger`.
- **How it showed:** With 25 hours of minutes stored, one usage read held the decision thread for half a second.
- **Cause:** Each look-up of a past period decoded all 1,500.
- **Fix:** Packed periods have an index and are found by binary search.
- **Cost:** Three bytes more for each packed period.
- **Test:** `AgedWorkspaceTest` compares the bytes that a read allocates after an hour and after a day: 1.7 times as many, and 19 times when every look-up decodes all periods.
