# Copies of data folders

This is the design of 0.5.0. [Ordered lives](lives.md) have since replaced its timers, and adoption its `vouch` for a whole cluster.

## The problem

An identity lives in the data folder, and a node believed whichever greeting came last about where an identity ran. Copies of three folders,
started beside the live cluster with only each other as seeds, still remembered the live addresses and greeted them. Each identity then flapped between two
processes, both counted, and a fifth to a third of the acknowledged keys were gone once the copies were. The restart rule did not help: it
assumes that an earlier run is dead.

A disk from when the cluster had one node had the opposite trouble. Its ranges list one voter, so the restart rule had nobody to ask.

The simulation missed both. It never had two processes with one identity, never changed an address, and took old disks away from clusters that began with one node.

## What cannot be known

A copy at a new address whose original is stopped *is* a move with an old disk. No rule can refuse the one and allow the other.
So the aims are that a running original always wins, that a copy which could have known stays out for good, and that the rest
is no worse than an old disk, which the restart rule covers.

## The rules

| Rule | Without it |
|---|---|
| A known identity's address changes only once the old one refuses connections, or has been silent for 30 s (`AddressClaims`) | Two runs count |
| A connection that is accepted and closed is silence, not a refusal | A copy replaces a node that a proxy has cut off for 2 s |
| Either counts only beside a majority of voters that are not moving, or with a vouch (`SettledVoters`) | Copies take over from a majority that is cut off, or [behind a firewall](bugs/copies-beside-refusing-firewall.md) |
| A node that has moved keeps calling its former addresses (`Succession`) | Originals that were all left behind run as a second cluster |
| The change is on disk before it counts | A restart brings back the old holder, which never heard what the new one promised |
| Every frame has its sender's address, or a checksum of it | A refused run's frames pass for the holder's |
| A node at a new address first looks for its original, and marks its folder if it finds one (`CopyCheck`) | The copies wait, and take over one by one in the next rolling restart. Deleting them then leaves a majority of old disks |
| A copy among its seeds is proof too | The copy of the one node that is restarting just then takes its place |
| A claimant that knows a later run of the judge, or of a live peer, is refused | Copies that ran as a cluster elsewhere have logs with the same terms and other entries. One of them could win an election |
| A run that a peer has replaced stops; one that has yet to hear that peer raises its revision and waits (`IdentityGuard`) | A frozen original would vote again without asking what it missed, or could never come back |
| Until it is ready again, a run that has raised its revision counts as moving | Originals that were left behind pass for nodes whose move others have accepted, and need no majority |
| A move adds 65,536 to the revision | Two upgrades of the live node would outrank the trial cluster's, and hide the fork |
| A group's only voter hears from all the nodes that its disk remembers, and from the seeds that are new to it (`SoleReplicaCheck`) | It decides keys again |
| The directory's nodes keep calling each address at which a node was alone (`OnceAlone`) | That machine, rolled back after its node has left, [decides keys again](bugs/first-disk-of-removed-node.md) |
| A lone node admits nobody until a seed other than itself has answered | A copy of its disk would have no witness |

Only the last three, and a majority's move, cost anything in ordinary use. Growing from one node takes a restart with seeds, and one of two nodes cannot restart
while the other is down without a `vouch`. A move takes 3 s more, 10 s if a seed is silent, and 30 s if the old address is silent too.

## Options not taken

None of these was built.

| Option | Why not |
|---|---|
| A moved node talks only to its seeds' cluster | Partial copies still find live addresses in their own directory. A rolling move whose settings name the final seeds would never rejoin |
| A run number in every frame | The address does as well: a run that has the same advertised address but not its traffic hears nothing, and so never finishes recovering |
| A new cluster id whenever most nodes have moved | Nodes that were only down during the move could not tell their cluster from a stranger's |
| An operator confirms each move | Under a scheduler every restart may be a move |
| Every original that meets its successor becomes a copy | A stray copy that slips in during a restart would put the real node out for good. Only those that could form a majority do |
| A copy exits | Its supervisor would restart it, and the other copies could not learn from it |
| A peer's word that it hears the original marks the copy | A frame that was delayed across a real move would mark the only folder. Only a direct answer is proof |
| A replaced run recovers in place | It is the restart, written a second time |
| A lone disk listens for a while before it serves | Paused peers defeat any wait |
| A mark outside the data folder says that the cluster has grown | A machine's snapshot has that file too. Settings are what operators keep apart from data |

A first draft stopped any run whose peer had it at a higher revision. A peer on an old disk, or stale gossip, would then have stopped a
healthy node. The revision now rises with every accepted move, a return included, so stale word is always lower.

## What the simulation catches

With only its own kind of fault, 4 of 60 seeds caught `only-voter-trusts-its-disk`, and 2 of 60 `copy-is-not-marked`. None of 60 caught `last-greeting-wins`,
even with a further check that a copy and its original are never both ready. Nearly every copy finds its original first, and never greets anybody. `FolderCopiesTest` catches it.

## What remains

- Copies that are started while *all* the originals are stopped are, once vouched for, a cluster that has moved. If the originals start again where the others cannot
  reach them, there are two clusters, which never mix.
- Copies that ran on another network under the *same* addresses are refused if they are put back, unless the trial [left no trace that differs](bugs/trial-folder-passes-for-old-disk.md).
- An only replica's old disk is found only if its group has since changed members.
