# A scope that outlived a restore was not billed

**Found by** a model, a tester of the fixes.

**How it showed.** A job reserved after the last backup, and ended after the restore. Its commit got `not_found`, so the client logged 700 as unbilled, and the manual's `make_again` could not bill it either.

**Cause.** The clients recorded the work only if the hold had expired or was released.

**Fix.** They do so after `not_found` too. A commit that the old cluster may have seen has an older `first_sent_at`, and gets `too_old` instead. TypeScript gave each resend a new one, and now keeps the first.

`make_again` does the same, [now that a bill has its age](bill-made-again-after-lost-keys.md).

**Test.** "Work is recorded if a restored cluster lacks its hold", in each client.
