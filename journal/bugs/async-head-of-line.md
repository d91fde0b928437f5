# A split's stall held up a neighbour's calls

**Found by** a model that reran this older script after changing the clients.

**How it showed.** In 5 of 16 runs, a few calls of a healthy workspace waited 8 s, in a client of their own too. Nine runs of 0.4.0 did not show it; what made it likelier is not known.

**Cause.** The two workspaces shared a range before the split. A forwarding node with the old route put the neighbour's calls behind that range's gate, and never looked at their route again.
After 2 s they got the gate's `moving`, with its hint of 6 s.

**Wrong guess.** That the HTTP clients now stay with a node after `moving`. The wait was the hint, which any node's caller obeys.

**Fix.** When routes have changed, a closed gate passes each call that now belongs to another range on to that range's gate. A new gate probes at once, so the ramp is kept.

**Cost.** One more probe for each new range.

**Test.** `ResenderTest.callsThatASplitLeftInAnotherRangeProbeThatAtOnce`.
