# A restore spreads the ranges before it loads them

## The problem

Nine nodes held a workspace of 1.8 million keys in 36 ranges, with room to spare. Its backup could not be restored into nine identical nodes.
A new cluster's ranges hold whole workspaces, so every key went to three nodes, which filled up. Running it again did not help: a node keeps a range's records when the range moves on.

## The options

| Option | Verdict |
|---|---|
| Let balancing spread the load | It weighs calls, not keys, and what it moves leaves its records behind |
| Put back every range of the backup | A fleet's thousands of ranges would land on a cluster of any size, and ranges never merge |
| Cut wherever the keys divide evenly | It would split workspaces that never needed it, for good |
| Some of the backup's cuts, then moves while the ranges are empty | **Chosen** |
| Nodes take in the files directly | Much faster, and a change of the file layout. It needs this step too |

`KeyCounts` reads the keys once more, and keeps as few of the backup's cuts as give pieces of a quarter of a node's part. The manifest's tallies would save that pass,
but those of earlier runs span ranges that have split since, and would put a hot workspace's keys on its neighbours.
`Spread` gives each range, largest first, to the emptiest nodes that lie apart. Nodes that get the same range stay equally full, so they tend to stay a set.
It moves nothing unless the fullest node gains 5%, so a second run leaves loaded ranges alone. Balancing pauses until the restore ends.

My first rule left a range in place while its nodes were under an equal share, to save moves. With four nodes it filled three to that share, and the rest had to go on two of them too:
2,707 keys on a node where 2,250 is even. Without it, clusters of 4, 5 and 9 stay within 15% (`RestoreLayoutTest`).

## Result

On nine real processes the restore now ends, with 12 of the workspace's 36 ranges on each node, as in the original. That was one run.

## What remains

- It now counts bytes (`KeyBytes`), and reads only the files that an edge cuts. It does not count open holds. It takes all nodes to be equally large.
- One range of the backup must fit on one node.
- Nothing moves to or from a node that is down.
- Loading became faster [later](direct-restore.md).
