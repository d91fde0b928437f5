# A cancelled scope released the hold that its retry worked under

**Found by** a model, the tester "clients".

**How it showed.** With one node paused and an owner given, 800 tokens were counted and 680 billed. Making the logged bill again got `conflict`.

**Cause.** The cancelled scope's reserve was resent, found the retry's hold as a replay, and released it. A commit fell back to a record only on `expired`.

**Fix.** In all clients, a scope that was given its owner never releases a hold on which it did not work. A commit that finds its hold released is recorded, as an expired one is; the gateway's recovery does the same.

**Rejected.** Recording after `mismatch` too. The caller may have committed that work by hand, so it stays a logged bill.

**Cost.** Such a hold keeps its budget for one time to live if no retry comes.

**Tests.** The conformance scenarios `test_a_cancelled_scope_leaves_its_owners_hold_to_the_retry` and `test_work_whose_hold_was_released_is_recorded`.
