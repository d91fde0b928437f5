# A plan's PUT turned each user's limit into the workspace's

**Found by** a model that tested the fixes of this release on real processes.

**How it showed.** A plan gave each user 100. A PUT added `alert_at` and left `per` out. It was accepted, and the second user's first charge was denied.

**Cause.** An omitted field is kept only if it fits the rest, so that a new period can drop a rollover that it cannot have. But `alert_at` thereby pushed out `per`, which says what the limit counts. `soft` and `rollover` could push out `sliding` in the same way.

**Fix.** Such a PUT is `invalid`, and names the field. A PUT of one limit already gave a `conflict`.

**Cost.** None.

**Tests.** `OmittedFieldsTest.aPlansOptionIsRefusedIfItWouldChangeWhatTheLimitCounts`.
