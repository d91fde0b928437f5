# A lapsed hold is both released and expired

**Found by** a model that tested this round's fixes on real processes.

**How it shows.** A hold expires and is then released. A report's conflict says `"hold": "released"`, while a look-up and a resent reserve say `expired`. No bill is wrong. `bench` also reported "an expired hold was settled".

**Cause.** Clients of 0.6.0 [record their work only on `released`](old-client-drops-bill-after-lapsed-release.md). The audit accepted that answer only if another had shown the expiry.

**Fix.** The audit now accepts it either way. **The answers still differ**, since each way to make them agree does more harm:

| Way | Harm |
|---|---|
| The conflict says `expired`. | Clients of 0.6.0 drop the bill. |
| The conflict names no end, or the answer is `not_found`. | Their Python and TypeScript scopes do not record the work once a try has timed out, and that is how holds usually lapse. |
| Look-ups say `released` after the release. | A hold would show two ends in turn, even to callers that never report. Both the audit and the history check count that as a violation. |

**Cost.** None.

**Tests.** `AuditTest.aReportMayConflictWithAReleaseThatCameAfterTheExpiry`. `ReportTest.aReportAndALookupNameTheSameEndOfALapsedHold` is expected to fail.
