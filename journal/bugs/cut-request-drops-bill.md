# A half-closed connection made a scope give its bill up

**Found by** a model, the tester "t-clients".

**How it showed.** A relay closed its sending side in the middle of a commit: 0 of 700 billed, and the bill logged.

**Cause.** The node answers `invalid` to a body that ends early or comes too slowly, and the HTTP clients took that as final.

**Fix.** They read those two answers as `busy`, and resend. That works with nodes of any release.

**Cost.** None.

**Tests.** `test_a_commit_that_arrived_in_part_is_resent`, and its twin in TypeScript.
