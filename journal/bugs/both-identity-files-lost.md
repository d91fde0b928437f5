# A node without its identity does not start (open)

**Found by** a model that checked [the list of limits](../weaker-promises.md) against the contract, whose `command` starts a node whatever is left in its folder.

**How it showed.** One node of three lost `node-1` and `node-2`. It exited, and said to put one back or empty the folder. No charge was lost.

**Cause.** Those files also say whether the node has peers. If every node [rejoined by itself](../mixed-files.md#refusing-and-not-refusing), an empty cluster would replace the real one.

**Left to try.** Keep the files, and never found a cluster. Set them aside and join as a new node only once a seed answers as a member of a running cluster.

**Case.** `testing/known-issues/cases/both-identity-files-lost.py`.
