# A split's stall held up a neighbour's calls

**Found by** a model that reran this older script after changing the clients.

**How it showed.** In 5 of 16 runs, a few calls of a healthy workspace waited 8 s, in a client of their own too. Nine runs of 0.4.0 did not show it.

**Cause.** The two workspaces shared a range before the split. A forwarding node with the old route put the neighbour's calls behind that range's gate, and never looked at their route again.
After 2 s they got the gate's `moving`, with its hint of 6 s.

**Wrong guess.** That the HTTP clients now stay with a node after `moving`. The wait was the hint, which any node's caller obeys.

**Fix.** When routes have changed, a closed gate passes each call that now belongs to another range on to that range's gate. A new gate probes at once, so the ramp is kept.

**That was not enough.** It still showed in 2 runs of 4. A second wrong guess was that the neighbour lay in the part that keeps the range's number; keeping gates by bounds
made it 10 of 10. A trace showed the held calls to have no route at all. A node's first connection to a peer counted as a change of cluster, which
[forgets all routes](java-client-stuck-after-restore.md), and all calls without a route shared one gate. Now only a real change forgets routes, and a call without one has no gate.

**Nor was that all.** The tester "b-relay" found siblings and neighbours held in 5 rounds of 6, and 3 of 6 on 0.4.0 (`gate-holds-siblings-of-same-leader`). Where a split's children keep their leader, the parent's
route goes on working and is never corrected. So the second guess was a real fault too: `moving` now carries the range's own route, and a gate is for a number and an end.

**Cost.** One more probe for each new range.

**Tests.** `ResenderTest.callsThatASplitLeftInAnotherRangeProbeThatAtOnce`, `aCallWithNoRouteWaitsForNoOtherCallsRange` and `aSiblingThatIsKnownOnlyByItsParentsRouteDoesNotWaitForAMovingRange`.
