# Calls wait too long behind holds that have expired

**Found by** a model that tested the new [order of holds](../due-order.md) on real processes. All three results are open, and none gave a wrong bill.

| How it showed | Likely cause, from reading the code |
|---|---|
| A change of plan came due as the upgrade from 0.6.0 ended. Four of 32 split workspaces stopped deciding, and a restart of all nodes did not help. | A subject's holds wait for the change (`HoldTurns`), while home's settling of old credit waits for those holds (`DueChanges`). |
| After a freeze of 31 s, 20,000 overrun streams held up a workspace with ample room for 18 and 35 s. It took 0.7 s on 0.6.0. | Every call waits behind the ends of those holds, and they are paced. |
| While another range was away, one stream that had overrun by 1 made home refuse all charges, on other meters too. | The wait ignores the meter, and whether there is room for both. |

The last two are regressions. We kept the fix that caused them, since the bug before it billed overage beside unspent credit. No fix has been tried yet.

**Cases.** `change-due-at-upgrade-stops-workspace`, `overran-streams-stop-split-workspace` and `one-stream-stops-range-while-another-is-away`, in `testing/known-issues/cases`.
