# `bill-log` never caught up on a slow link

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** At 400 kbit/s none of 8,000 lines was billed in 90 s, and the command ended four times.

**Cause.** Eight bodies at once each took longer than a node waits, and that refusal counted as final.

**Fix.** It counts as `busy`. For the next ten minutes, the command sends at most four bodies of 100 lines at once.

**Cost.** Such a link loses some seconds in every ten minutes.

**Tests.** `LinesToClusterTest`, and `bill-log-never-catches-up-on-a-slow-link.py`.
