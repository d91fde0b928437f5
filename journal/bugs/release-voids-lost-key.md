# A client's release voided a charged key that a restore had lost

**Found by** a model, from a lead that a commit with `first_sent_at` skips the check for lost keys.

**How it showed.** A hold was committed, and the cluster was restored with `--skip-damaged-keys`. The Python client's `release` of that key got `released`, and a resent reserve got `voided`, though usage had the work.

**Cause.** A recent `first_sent_at` was taken to show that the key is new. The clients date a release by the call.

**Fix.** Where keys were lost, the release of an unknown key gets `too_old` whatever its time.

**Not taken.** The same for a commit, which the clients date alike. It gets `not_found`, which is true and changes nothing. Only a scope goes on to record the work, and only after a commit
that no earlier cluster can have seen. With `too_old` [that work would go unbilled](scope-unbilled-after-restore.md).

**Cost.** There, for up to the retention, a release cannot close a key ahead of a delayed reserve. That hold expires instead.

**Test.** `RestoreLossTest.aReleaseDoesNotVoidAKeyThatWasLost`.
