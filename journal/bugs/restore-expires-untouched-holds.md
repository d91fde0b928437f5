# A restore expired holds that nobody had touched

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** Up to 80 of 80 long jobs' holds came back expired, in split workspaces at their limits that had traffic during the backup. The command printed a count and exited with 0.

**Cause.** Ranges are copied at different instants. An early image had a hold that then ended, and a later image had the usage that took its room. The restore could not tell which hold was stale, and ended the newest.

**Fix.** After home's second image, the backup copies each slice that has open holds again. A hold that is in both images was open at one instant after all the first images, so all such holds fit beside their usage. The others have ended, and give way first. Where that evidence is missing, as in older backups, the period is named.

Keeping every hold, and carrying the excess as a falling cut, was rejected. `used` plus `held` would then read above the limit, and a wallet cannot overdraw its open span.

**Cost.** A slice with open holds is read and stored twice in every run. An older backup of such a workspace may need `--accept-guesses`.

**Tests.** `RestoreOpenHoldsTest`, `RestoredCustomersTest` from seed 20,000, and `restore-expires-untouched-open-holds.py`.
