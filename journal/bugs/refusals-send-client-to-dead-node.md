# One workspace's refusals sent the whole client to a dead node

**Found by** a model, the tester "clients".

**How it showed.** While one workspace moved, 50 of another's 240 calls took over 1 s.

**Cause.** Any undecided answer moved the client to the next node, with no memory of which was silent.

**Fix.** A node that gave no response is avoided for 30 s. `moving` does not count against a node that decided a call in the last second. A node that decides nothing is left even for a silent one.

**A fix that failed.** At first every timeout marked its node as silent. On crowded cores a stalled workspace's answer came after the 2.25 s, the healthy nodes were
marked, and 132 of 240 calls were slow. A timeout now counts only if the node decided nothing in the second half of that wait.

**Cost.** While a workspace gets `busy` beside a dead node, the client still tries that node once in 30 s.

**Tests.** `test_nodes.py` and `nodes.test.js`.
