# The sample alerts paged after routine work, and not for a backup that was down

**Found by** a model that took 0.8.0 to production with a real Prometheus.

| How it showed | Cause | Fix |
|---|---|---|
| `TallyhallRefusing` paged after restarts in which every caller got its decision. | It counted redirects, and its window was as long as its wait, so one burst was enough. | `moving` counts only if it is most of all answers, and the window is 2 minutes. |
| `TallyhallDiskFilling` paged for new and removed nodes. | A rebuild is a steep slope, and a range of samples outlives its node. | The disk must still be filling, for 30 minutes. `TallyhallDiskNearlyFull` covers a quicker fall. |
| A backup that never started paged nobody, and one that had stopped did so only for a day. | Both halves of the rule needed a sample from the last day. | A target that is down in a job with `backup` in its name pages for as long as it is. |

**Cost.** A filling disk pages 15 minutes later.

**Tests.** `deploy/alerts.test.yml`, `routine-restart-pages-refusing.py`, `disk-alert-pages-for-new-and-removed-nodes.py` and `backup-that-is-down-alerts-nobody.py`. The new rules have run only in `promtool`.
