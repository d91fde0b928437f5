# One change of the directory was made twice, and undid a later one

**Found by** a model, a tester of the fixes.

**How it showed.** The leader's answers to a node stalled for 2 s. A token that was made through that node was seen and revoked by another operator, and then was listed again. Revocations and drains did the same.

**Cause.** A try that went unanswered was repeated with a new [ticket](late-making-revives-revoked-token.md), which was later than the other operator's. A limit's change has an id, and these have none.

**Fix.** Once a try is in doubt, `ChangeSender` and the command line's `Attempts` repeat it with the same ticket. That passes unless another change of that name came between.

**Cost.** Such a change ends `unknown` if it is overtaken, or if the directory changes its leader while it is under way. The command line says so only at its `--timeout`.

**Tests.** `TokenChangesTest.aChangeWhoseAnswerIsLateIsNotMadeAgainAfterALaterOne` and `ApiTest.aChangeWithoutAKeyKeepsTheTicketOfAnAttemptInDoubt`.
