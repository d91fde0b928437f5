# The archive's README began with commands that only a checkout has

**Found by** a model, the tester "field".

**Cause.** The README was packed as it is, so it asked for Maven and ran `./tallyhall`, where the archive has `bin/tallyhall` and no `test`.

**Fix.** Packing rewrites those lines.

**Test.** `testing/release/run`.
