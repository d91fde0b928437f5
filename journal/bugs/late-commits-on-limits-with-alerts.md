# Late commits on limits with alerts stalled other workspaces

**Found by** a model that tested 0.8.0 on real processes. The call fuzzer found the last four causes once it compared charged work with real work.

**How it showed.** One batch of 1,000 commits from an ended minute made another workspace wait 4.7 s, or over 60 s with 64 limits. It now waited 0.07 s.

**Causes and fixes**, all from format 9:

| Cause | Fix |
|---|---|
| Each end of a hold from an ended period reviewed all watches, once for each limit. | A call is reviewed once, and only if it ends its period's last hold, crosses a threshold or meets a new cap. |
| A plain charge was reviewed while the balance only might be low. | It goes by the real balance. |
| No review was charged to the allowance. | `AlertWork` charges it, and calls that need one then wait for the next entry. |
| Each opened period, transfer and batch of claims was reviewed, and each batch of sent alerts. | The first three have an allowance of their own, beyond which the review is left to the next look or census. The last needs none. |
| Finding a watch went through all of them. | Long lists have an index (`WatchList`). |
| A refund read and wrote its subject's whole row once for each limit. | It does so once. |
| Reaching an old hold's period rewrites all the packed ones. | `PastPeriodWork` charges that. |

**Cost.** A flood of ends that each close a period takes about four of them an entry.

**Tests.** `AlertFloodsTest.lateCommitsLeaveEntriesShort`, `CallFuzzTest`, and `testing/fixed-faults/late-commits-on-limits-with-alerts-stall-other-workspaces.py`.
