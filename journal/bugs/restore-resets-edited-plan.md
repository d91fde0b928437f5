# A restore reset the options that an edit of a plan left out

**Found by** a model that tested restores on real processes.

**How it showed.** A plan lost its rollover and was no longer the default. The edit had come just before the backup, or after an upgrade that the log did not mention.

**Cause.** A line from before the backup was filled only from earlier lines, which a rotated log lacks. With a backup of 0.6.0 it was filled by that release's rule, and no doubt was raised.

**Fix.** A line with the backup's own version is filled from the backup. If an upgrade would fill a line differently, the restore asks for a `format` line.

**Cost.** None was found.

**Tests.** `RestorePlansTest.anEditOfAPlanJustBeforeTheBackupKeepsWhatItLeftOut` and `FormatsTest`.
