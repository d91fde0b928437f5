# A backup misjudged its folder and its cluster

**Found by** models that tested 0.8.0 on real processes or read its code.

**How it showed.** `restore --check` called a folder sound whose hourly backup was damaged. After `adopt`, a running backup blamed `--url` for ever. A folder with a damaged manifest took another cluster's backup, and a read error on the last round's file failed every later round.

**Cause.** Only the newest manifest's files were ever read, and only that manifest named the cluster. Any other cluster at `--url` was taken for a mixture. Only a failed checksum counted as damage.

**Fix.** A check reads the earlier backups' files too, and each proof reads those whose time of day has come. The earlier manifests name the cluster. If all of `--url` agrees on another cluster, the command ends. A file that a round cannot read is copied again.

**Cost.** A check also reads the earlier backups' images.

**Tests.** `BackupRoundsTest`, `check-calls-damaged-earlier-backup-sound.py` and `running-backup-misreports-a-moved-cluster.py`.
