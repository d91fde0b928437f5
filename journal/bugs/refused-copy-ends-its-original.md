# A refused copy of a report or extension ended the original

**Found by** a model that read the code.

**How it showed.** In a test, a second node's `unauthorized` or `not_found` became the call's answer while the first node was still deciding.

**Cause.** Python and TypeScript took any answer of a copy that was not `busy`, `moving` or `unknown`.

**Fix.** A copy's answer counts only if it binds a late attempt, by the rule that resends use.

**Cost.** Such a call waits for the first node.

**Tests.** “a refused copy leaves its original to wait” in both clients.
