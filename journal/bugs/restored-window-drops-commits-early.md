# A restored window dropped committed work early

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A hold was committed 32 s after its reserve. The restored window of 40 s was empty 32 s early, and allowed what the old cluster denied.

**Cause.** A window counts work from its commit, and the line has only the reserve's time.

**Fix.** Such work enters at the logs' last time, which is about when the cluster was lost. The limit is named in `unsure_usage`, since no log can make it exact. The time of the restore itself would be a true bound, but a repeated restore must load the same bytes.

**Cost.** For one window's length, the limit may deny work that had room.

**Tests.** `RestoreWindowsTest` and `restored-window-drops-committed-work-early.py`.
