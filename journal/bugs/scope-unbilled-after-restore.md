# A scope that outlived a restore was not billed

**Found by** a model, a tester of the fixes.

**How it showed.** A job reserved after the last backup, and ended after the restore. Its commit got `not_found`, so the client logged 700 as unbilled, and the manual's `make_again` could not bill it either.

**Cause.** The clients recorded the work only if the hold had expired or was released.

**Fix.** They do so after `not_found` too. A commit that the old cluster may have seen has an older `first_sent_at`, and gets `too_old` instead. TypeScript gave each resend a new one, and now keeps the first.

**Not taken.** The same in `make_again`. A logged bill has no age, so if the restore lost keys, `not_found` does not show that the work is unbilled. The manual says when to record it.

**Test.** "Work is recorded if a restored cluster lacks its hold", in each client.
