# TypeScript gave one subject another subject's `allowed`

**Found by** a model, a tester of 0.6.0.

**How it showed.** Two users sent one key at once through one client. The second had no budget, and was told `allowed` with nothing charged to him.

**Cause.** The client listed the fields that make two calls the same, and the list was older than subjects and labels.

**Fix.** It compares every field except `first_sent_at` and `finish_only`, as the other two do.

**Cost.** None that was measured.

**Test.** The rows `other_subject`, `other_member` and `other_labels` in `clients/conformance/joins.csv`.
