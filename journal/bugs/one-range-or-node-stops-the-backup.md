# One range or node held up the whole backup

**Found by** models that tested 0.8.0 on real processes.

**How it showed.** While one range had no leader, no round ended, and available ranges lost their last 30 s. A command that was stopped in mid-round locked its successor out for up to 53 s. A follower with no free byte failed a backup after 60 s.

**Cause.** A round needed every range. A node closed an idle export only after 30 to 60 s. An export waited without a deadline for its keys to be filed.

**Fix.** `Laggards` keeps the folder's parts for a range that has no leader after 1.5 s, or cannot be copied for 5 s. It does so for whole workspaces, since a split one's images must fit together. `OpenExports` gives an idle export's place to a new one. It waits three times the export's longest pause, so that slowly paced commands do not evict each other for ever. A node that cannot file its keys refuses an export, and ends one that waits.

**Cost.** A round takes up to 5 s longer while a range is down. A round that must compare all keys still needs every range.

**Tests.** `BackupRoundsTest`, `one-leaderless-range-stops-backup-of-all.py`, `stopped-backup-locks-out-its-successor.py` and `backup-fails-on-one-follower-with-no-free-byte.py`.
