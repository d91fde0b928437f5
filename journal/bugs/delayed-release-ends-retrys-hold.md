# A delayed release ended the hold of the job's next try

**Found by** a model, a tester of 0.6.0.

**How it showed.** A TypeScript scope failed before any work, and its release timed out. The next try counted 42 and was killed, and 0 was billed.

**Cause.** The client let a new scope start under a hold whose release it was still resending.

**Fix.** The same as for [a delayed bill](retried-scope-swallows-delayed-bill.md): the second scope is refused.

**Cost.** None beyond that one's.

**Test.** `retry behind a delayed release` in `clients/conformance/scopes.csv`, which all three clients run.
