# A commit that met the new cluster before its restore was billed twice

**Found by** a model that tried to break [the fix before it](scope-unbilled-after-restore.md). It was never released.

**How it showed.** A commit was made, its answer was lost, and the backup had it. Its resend reached the empty new cluster, against the runbook's advice, and got `not_found`. The client logged a record as unbilled, and making that again after the restore gave 1,400 for 700.

**Cause.** That fix relied on `too_old` for older commits, which a cluster cannot say before it is restored. Within one call a refusal after an attempt in doubt is `unknown`, but the resends in the background are new calls.

**Fix.** A resent call that ends `not_found` stays unanswered, so the commit itself is logged.

**Cost.** Such work is no longer recorded by the client after a restore that lacks its hold. Its line, or the manual's step, bills it.

**Tests.** "A resent commit that is not found does not become a record", in each client.
