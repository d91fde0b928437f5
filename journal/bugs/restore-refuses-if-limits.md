# A log of changes with `if_limits` stopped a restore

**Found by** a model that tried the new field on real processes, before its release.

**How it showed.** The manual asks for each call's fields as they were sent. One workspace's PUT with `if_limits` made `restore --changes` refuse the whole file.

**Cause.** The log's reader refuses unknown fields, and had not been told of this one.

**Fix.** It passes over the field. A logged change has met its condition, and the field is no part of a key's hash, so a resend still replays. It costs nothing.

**Tests.** `ChangeFileTest.aWorkspacesChangeMayBeLoggedWithItsIfLimits`, and `restore-refuses-a-change-with-if-limits.py`.
