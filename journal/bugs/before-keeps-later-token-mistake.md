# `restore --before` kept a later change of tokens

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A token was revoked and the webhook deleted while a backup copied keys. `--before` that mistake still chose this backup.

**Cause.** A backup reads the settings last, but its end was taken from its ranges alone.

**Fix.** The manifest says when the settings were read, and the backup's end is no earlier.

**Cost.** Backups of earlier releases lack that time, and are chosen as before.

**Tests.** `GenerationsTest.aBackupThatReadItsTokensAfterAMistakeIsNotFromBeforeIt`.
