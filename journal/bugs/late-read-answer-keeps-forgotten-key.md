# An answer that was read a day late made a forgotten key look fresh

**Found by** a model, while it traced a test that failed now and then.

**How it showed.** A machine was suspended for a day while the answer to a scope's extension or running report lay unread. The scope then counted more work and sent it as a final report, which got `too_old`. The work was logged as unbilled.

**Cause.** A scope [leaves its key](stream-idle-for-a-day-goes-unbilled.md) once it has not seen its hold open for 23 hours. All three clients dated that sight by when they read the answer.

**Fix.** They date it by when they made the call. The hold was open at some time after that, and nothing more is known.

**The test's own races.** The row `work after an idle day` could fail in three ways, and only one was this bug. Its node also went on extending a hold that it had billed, and its clock moved on before the scope had read the bill's answer, which left that bill in doubt. The row now waits for the answer, and its node refuses extensions before the day passes.

**Test.** The row `an answer that is read a day late` in `clients/conformance/scopes.csv`.
