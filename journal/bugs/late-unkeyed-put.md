# A PUT or DELETE that was given up on undid a later one

**Found by** a model, the tester "history".

**How it showed.** A node froze for 4 s. Its caller hung up, repeated the change elsewhere and then made a newer one. The node woke and made the old change.

**Cause.** A node ran whatever it read from a socket, however long ago its caller had left, and resent it to the leader for 2 s more.

**Fix.** `ForwardedCalls` lets the I/O thread look at its sockets once more before it forwards a change, so that a hang-up behind the request is seen.
It then neither starts nor resends a change whose connection is closed or half closed. The hang-up was sent before the later change, so this needs no clock,
and it covers callers of every release. `deploy/haproxy.cfg` passes hang-ups on, as nginx does by default.

**Rejected.**

| Idea | Why not |
|---|---|
| Require a key or `if_version` | It breaks the published API, and a repeat under a new key has the same fault. |
| Read the version, then change with `if_version` | A PUT of the same size keeps the version, and a deleted limit is 0 again. |
| Refuse changes for a while after a node stood still | A crowded machine would refuse callers who are still waiting. |
| A deadline by the caller's clock | A caller with a slow clock could change nothing. |

**Not covered** was a change that had already left over the binary protocol: see [held-up-change-undoes-later](held-up-change-undoes-later.md).

**Cost.** Three turns of the I/O thread for each change. A caller that closes its sending side before the answer may get `invalid`.

**Tests.** `ForwardedCallsTest`, `ResenderTest.aCallIsNotResentOnceThatIsUnwanted`, and the conformance scenario `test_a_change_that_was_given_up_cannot_undo_a_later_one`.
