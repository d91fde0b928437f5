# During an upgrade, a seal still outlived a run that was vouched for

Since 0.6.0 there are no seals, nor their tests; see [the boot note](../boot-note.md).

**Found by** a model, a tester of the operator's tools.

**How it showed.** As [before](seal-outlives-vouch.md), with the holder still on 0.4.0. `vouch` said that it waited for the seal to expire. The copy then redeemed it, and 20 of 24 charges were gone.

**Cause.** A holder of 0.4.0 keeps a seal for ever, and the stopped node stored no date before format 5. So neither side ended the seal's life.

**Fix.** An upgraded node trusts no seal of its own that is older than 30 s, whoever holds it.

- Every seal is stored with its date. That follows the old record, where 0.4.0 does not read, so the way back stays open. Record 14 is gone.
- A seal that 0.4.0 stored has no date, and a copy taken just before an upgrade has one of those. It gets the time of the node's last entry, which is no later than the stop.
  That date is stored at once, since a waiting run goes on logging entries.

| Not taken | Why not |
|---|---|
| Trust no seal without a date | Every upgrade beside a dead node would need a vouch, also under load |
| The time of the log's file | A copy changes it |

**Cost.** A node's first start after 0.4.0, beside a dead node, needs a `vouch` if it has logged no decision in the 30 s before that start. With every member up, no seal is needed.

**What is left.** A run of 0.4.0 neither outwaits a seal nor checks its date. Beside a holder of 0.4.0, the guard rests on the stopped node's time of day alone.

**Tests.** In `CleanRestartTest`: `aHolderWhoseClocksStoodStillProvesNothing`, `anUndatedSealProvesTheDiskSoonAfterItsLastEntry` and `anUndatedSealExpiresWhateverALaterRunLogs`.
