# The old folders of a cluster that has moved decide again

**Found by** a model, the tester "identity". Partly fixed.

**How it showed.** All three nodes moved. The old folders were then started where the moved nodes could not reach them, and decided 24 of 24 keys again.

**What is fixed.** It took no word from an operator, since refused connections [passed for proof](copies-beside-refusing-firewall.md). Now:

- Folders that moved one at a time form no cluster. Each knows of the moves before its own, and the earlier ones would need a majority to return
  (`MovedFoldersTest.foldersThatWereLeftBehindOneAtATimeFormNoCluster`).
- Nodes that move all at once decide nothing until an operator has vouched, for each, that its old folder is gone for good.

**What is left.** That operator is wrong, and the old folders start out of reach. No rule on the nodes can stop them. Stop a cluster, and consider two histories. In one, nothing happens and it is started again.
In the other, its folders are read, the copies are vouched for and decide, and it is started again behind a partition. Reading changes no byte, and no packet from the copies arrives.
So the old nodes have the same disks, settings and inputs in both. In the first they must go on unaided, as after any full stop. So they do in the second.

Only the copies could hold back, and they do until the `vouch`. To refuse that too is to have no way back from the loss of every machine but a backup.

| Not built | Why not |
|---|---|
| A command that retires a folder before it is copied | An operator who runs it could as well delete the folder. Snapshots of lost machines would still need the `vouch` |
| Every start after a full stop needs a `vouch` | A power cut would be an outage until somebody came, and the same wrong word would get through |
| A lease from outside the cluster | It is a second cluster, with the same problem |

**Since 0.6.0** such a move takes `tallyhall adopt` in place of the `vouch`. It gives the copies a new cluster id and a higher epoch. The old nodes' inputs then do differ, if a caller
has reached the copies: it sends that epoch, and is refused. What is left is callers who never have.

Another model [checked this argument](../changed-tests.md#the-third-check).

**Case.** `testing/known-issues/cases/old-folders-of-moved-cluster.py`.
