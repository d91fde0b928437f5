# A Java scope's lines could lack its work

**Found by** a model, from a lead, and shown with a scripted node. No release has it.

**How it showed.** The callback of a cancelled scope read no line at all, and so did a read just after the cancel. By the code, one between a commit's `expired` and the record that followed had only a release. A restore from such a log bills nothing.

**Cause.** The keeper took the work, ended one call and logged the next in separate steps. A caller's callback also runs before the keeper's own.

**Fix.** Each call begins in the step that takes its work or ends the call before. Reading the lines of a scope that is over begins its bill.

**The other clients.** Python takes those steps under one lock and TypeScript without an `await`, and in neither is a scope over before its work.

**Test.** `ScopeLinesTest`.
