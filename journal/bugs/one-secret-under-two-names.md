# One secret could be stored under two names

**Found by** a model that tested the work on 0.9.0. No release had this bug.

**How it showed.** `POST /v1/admin/tokens` took a secret that another token already had. Revoking one of the two names left the secret working.

**Cause.** The caller may now choose the secret, so that it can resend the call. The directory compared only names.

**Fix.** The directory's leader answers `conflict` if any token has the new one's hash. Another model then showed the same with the secret of `admin.token`, which is now `invalid`. A restore still stores its backup's tokens as they are.

**Cost.** None was found. A directory that 0.8.0 leads does not check.

**Tests.** `TokenChangesTest.ofNamesThatAreGivenOneSecretAtOnceOneIsKept`, and `SecurityTest.aTokenIsNeverStoredOrListed` on real nodes.
