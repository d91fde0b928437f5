# `Retry-After` missed older holds and scheduled suspensions

**Found by** a model that tested the core on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| It said 22 days where a hold expired in 4 s. | A hold from before an anchor, a change of softness or a period's end lowers the row's `limit`, and is not in its `held`. | Home names the limits whose wallets have such holds, and every hold on the meter then counts. |
| It said an hour for a sliding window that a hold filled. | It waited for work to leave, though that could not make room. | Where holds must end, it waits only for the work beyond them. |
| It was absent 4 s before a suspension ended, and present though one was about to begin. | A suspended workspace was never read, and the outlook left that field of the waiting change out. | The outlook says from when and until when the workspace is open. |

**Cost.** A suspended workspace's denial now reads the usage, as other denials do. An older hold may free less than it holds, so the header can be early. The next denial then gives the right time.

**Tests.** `DenialWaitsTest` has the first and the last. The window has its case in `testing/fixed-faults/retry-after-misses-holds-of-earlier-periods.py`.
