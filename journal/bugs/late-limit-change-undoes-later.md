# A client's change that ended `unknown` later undid an acknowledged one

**Found by** a model, the tester "clients".

**How it showed.** Every upgrade that followed an `unknown` at a paused node went back to the old size when that node woke.

**Cause.** The client made the change's key inside the call, so a repeat was another change, and the first still lay unread in the paused node.

**Fix.** The node drops a change whose caller has hung up: see [late-unkeyed-put](late-unkeyed-put.md), also for what that leaves. Python and TypeScript now take the key and return it.
The async client hangs up when a change is cancelled, and the blocking one sends nothing after its deadline.

**Cost.** None beyond that fix's.

**Tests.** `test_a_change_that_was_given_up_cannot_undo_a_later_one` and `test_a_change_is_resent_under_the_key_of_its_answer`.
