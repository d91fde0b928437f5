# A restore forgot the keys of logged PUTs and DELETEs

**Found by** a model, the tester "leads", on real nodes.

**How it showed.** Two jobs were delivered again after a restore, and undid later changes.

**Cause.** A line's `key` was accepted and dropped.

**Fix.** Each keyed line gets its record, with `if_version` in its identity. So does a PUT that changed nothing, and a change whose record was in a damaged file.

**A lead that was wrong.** Grants of different limits that share a key were not merged. But a key that was used again after the cluster had forgotten it was, and now counts by its `period_start`.

**Test.** `RestoreChangesTest.aResentChangeGetsItsFirstAnswerAndUndoesNothing`.
