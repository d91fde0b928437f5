# A node without its identity did not start, even beside sound peers

**Found by** a model that checked [the list of limits](../weaker-promises.md) against the rule for `dev`, whose `command` starts a node whatever is left in its folder.

**How it showed.** One node of three lost `node-1` and `node-2`. It exited, and said to put one back or empty the folder. No charge was lost.

**Cause.** Those files also say whether the node has peers. If every node [rejoined by itself](../mixed-files.md#refusing-and-not-refusing), an empty cluster would replace the real one.

**Fix.** Before it opens or changes anything, the node asks its seeds, and the members that write to its address (`SpareFolderCheck`). One says yes if the directory's leader lists that name as down, and every range decides without it.
The node then moves its files to a subfolder, and joins as an empty one does. Nothing is deleted, so a second loss during the rebuild is no worse than before.

**What still refuses.** A node whose settings would let it found a cluster alone, or with no yes in 30 s, exits with its folder untouched. It may then have a range's only replica, or be needed for a majority, and a new member would take its name.
So does a folder with another node's identity, which is more likely a wrong `name` or `data` than damage.

**Not taken.** Rebuilding the identity from `control`, which has the id. The lost files also have the revision and the former addresses, by which a copy or a trial's folder is found out.

**Cost.** The old files take room until the operator deletes them. Beside other seeds, a refusal comes 30 s later.

**A first version** asked only the seeds, so the only seed of a cluster still refused. Another model found that.

**Test.** `LostIdentityTest` on processes, and `SpareFolderTest` for the rule.
