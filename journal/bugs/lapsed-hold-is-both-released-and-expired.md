# A lapsed hold is both released and expired

**Found by** a model that tested the fixes for 0.7.0 on real processes.

**How it shows.** A hold expires and is then released. A report's conflict says `"hold": "released"`, while a look-up and a resent reserve say `expired`. No bill is wrong. `bench` also reported "an expired hold was settled".

**Cause.** Clients of 0.6.0 [record their work only on `released`](old-client-drops-bill-after-lapsed-release.md). The audit accepted that answer only if another had shown the expiry.

**First attempt.** The audit was loosened, since each way to make all answers agree does more harm:

| Way | Harm |
|---|---|
| The conflict says `expired`. | Clients of 0.6.0 drop the bill. |
| The conflict names no end, or the answer is `not_found`. | Their Python and TypeScript scopes do not record the work once a try has timed out, and that is how holds usually lapse. |
| Look-ups say `released` after the release. | A hold would show two ends in turn, even to callers that never report. Both the audit and the history check count that as a violation. |

**Fix.** The leader's conflict says `expired`, and the audit is strict again. A node changes that to `released` only for a caller that may be a client of 0.6.0. In the binary protocol that is one of version 3. Over HTTP it is a report with `first_sent_at` and no call number, since nothing else marks those clients.

**Cost.** The protocol has version 4. A program of your own that sends such reports still hears `released`.

**Tests.** `ReportTest.aReportAndALookupNameTheSameEndOfALapsedHold`, `FramesTest.onlyAClientOfRelease06HearsThatALapsedHoldWasReleased` and `AuditTest.thatConflictMayNotCallTheHoldReleased`.
