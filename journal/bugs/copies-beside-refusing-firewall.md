# A firewall that refused connections passed for a stopped original

**Found by** a model, the tester "identity", after the first fixes for 0.5.0.

**How it showed.** Two nodes of three were cut off by a firewall that refused connections. Their snapshots, started beside the third, took over at once. Both sides decided, and the originals' later charges were lost.

**Cause.** A refused connection counted as proof that the original had stopped, and needed no majority.

**Why it stayed open.** The copies and the third node see the same whether the originals have stopped or are behind such a firewall. That was taken to show that no fix exists.
A model that checked the argument found that it only shows a price: a majority cannot move unaided.

**Fix.** One rule for every move: the original is outvoted by nodes that have not moved (`SettledVoters`), or an operator vouches. A refusal only shortens the peers' wait from 30 s to 2.

The refusal had also hidden three gaps in that rule, which is now the usual path:
- A disk that was older than its peers' moves could not find the voters to count. It now asks those that answer where the rest are.
- A node that lost its majority after it had entered waited with no word of a `vouch`. It now goes on counting until it is ready.
- A moved node asked the seeds for addresses only in its first minute, which an operator can outlast.

`status` through a node that has stayed names those that wait at new addresses (`WaitingMoves`).

| Not taken | Why not |
|---|---|
| A refusal counts for a folder that was stopped cleanly | A copy made during an earlier stop is just as clean, and its original runs |
| The folder proves by inode and machine id that it is no copy | A volume's or a machine's snapshot keeps both |
| The node binds its old address to show that it is free | It helps only on one machine, and is wrong behind a proxy or a mapped port |

**Faults of the fix,** found by a tester. A node whose disk still listed a voter that had since been removed waited for a `vouch`; a fellow voter's later list now replaces the disk's
(`aNodeMovesUnaidedThoughAFellowVoterWasRemovedMeanwhile`). And `dev` forgot its vouch if the first start on new ports failed.

**Cost.** A `vouch` for each node that moves with most of a range's voters, or beside one that is down, and for any move in a cluster of one or two. The same for a majority of originals that return.
`dev` vouches for its own nodes when their ports have changed.

**Test.** `FolderCopiesTest.refusedConnectionsHandNoMajorityToCopies`, `foldersThatWereLeftBehindOneAtATimeFormNoCluster`, `aMoveThatLosesItsMajorityHalfWayAsksForAVouch` and `aWholeClusterMoves`;
`OperationsTest.aLocalClusterStartsAgainOnOtherPorts`. A third of the simulation's partitions beside copies now refuse connections.
