# `status` advised a `vouch` in an ordinary repair

**Found by** a model, the tester "identity".

**How it showed.** One node of four died. For moments near the end of the repair, `recovering` advised a `vouch` for the replacement.

**Cause.** A new learner waits for the dead voter until that is removed. Its report of that, up to a second old, was joined with the descriptor in which it was already a voter.

**Fix.** In a range that decides, a report that awaits a node which is no longer a member is ignored.
A voter that is still recovering now also counts as missing, so `status` is not `healthy` while a node catches up.

**Test.** `DiagnosisTest.aReportFromBeforeTheDeadVotersRemovalLeadsToNoAdvice` and `aVoterThatIsStillCatchingUpIsMissing`.
