# A job that outlived a restore was not billed once its key was voided or denied

**Found by** a model, a tester of the clients.

**How it showed.** A job reserved after the backup, used 700 and ended after the restore. Meanwhile its key was released, or delivered again. Its commit got `conflict`, and so did `make_again`: 0 billed.

**Causes.** TypeScript followed up a reserve that had ended `unknown` with a new `first_sent_at` each time, so the restored cluster voided the key instead of answering `too_old`.
And no client, nor the recipe or the example gateway, took a `conflict` without a `hold` for a missing hold.

**Fix.** TypeScript dates a scope's reserve once. All treat that `conflict` as they do `not_found`, so a commit that had timed out is [only logged](empty-cluster-turns-commit-into-record.md), and a bill without a time is not recorded.

Unlike `not_found`, that `conflict` comes whatever the commit's age. So the record for a missing hold has its commit's `first_sent_at`. If an earlier try may have reached the old cluster, it gets `too_old`.

**Not taken.** The same time after `expired` or `released`. A commit that waited through a restore, whose hold is in the backup, would then go unbilled.

**Cost.** None.

**Tests.** `test_work_is_recorded_once_its_key_is_voided_or_denied`, with a real restore; the `voided` cases of the recipe and the gateway; "the record for a voided key is as old as its commit" in each client; and TypeScript's `restores.test.js`.
