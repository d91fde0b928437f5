# A check named a user's hour though the workspace's month was used up

**Found by** a model that checked recorded histories of 0.8.0.

**How it showed.** A check named the hourly limit of its subject, beside a wait of 31 days. A charge named the month. In a suspended workspace the check did not say `suspended`.

**Cause.** The subject's range answered its own denial without asking home.

**Fix.** It answers a suspension first. If a hard limit of the workspace resets later than the subject's, the check goes on to home with the denial in its offset (`DeniedCheck`), and home names whichever resets last. Routers pass an offset on unread, so the clients of 0.8.0 need no change.

**Cost.** Such a denied check waits for home's word, [but not for long](denial-waits-for-an-absent-range.md). A charge had [the same fault](denial-names-limit-that-resets-first.md).

**Tests.** `DenyingLimitTest.aCheckThatASubjectHasNoRoomForNamesWhatAChargeWould`, and `check-names-limit-that-resets-first.py`.
