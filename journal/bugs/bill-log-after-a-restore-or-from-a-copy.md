# `bill-log` lost lines in a restore, and billed them twice from an old copy of its folder

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** After a restore 7 of 10 lines were billed, and the rest needed three steps by hand. By reading, an old copy of the state folder billed again each line whose key had been forgotten, and so could a line's two copies in one scan, if a day's outage parted them.

**Cause.** The folder knew neither which cluster had billed its lines, nor whether it was the original. Only lines from before a scan counted as possible copies.

**Fix.** The folder keeps the cluster's epoch. At a higher one it reads all logs again, with each line dated by its own time. A node that lacks such a key says whether it is older than the retention, or only older than the restore. Only in the second case is the line sent again without a date, which a node still refuses where the restore lost keys. Calls carry the epoch, so none goes back to the old cluster.

`progress.json` holds its own time of creation, which no copy keeps. A copy dates its lines as an empty folder does. The inode would not do, since a restored folder often gets the same numbers, and the time of change moves with every `chown`. A scan also remembers its last 100,000 lines.

**Cost.** A restore or a move has all kept logs sent again, and those beyond the retention named. [A later fix](earlier-state-folder-bills-lines-again.md) tells a moved folder from an earlier one.

**Tests.** `RandomRotationTest`, `LogFollowerTest.aCopyOfALineSaysHowOldItIsThoughOneScanReadsBoth`, and `followers-go-on-after-a-restore.py`.
