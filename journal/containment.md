# Keeping one workspace's bug from ending nodes

## The problem

In 0.7.0 any exception on the decision thread ended the process. Random programs of legal calls found three ways to cause one, and one needed only a purged customer who came back.
A client resends, so an exception in a leader ended the next leader too. An exception in apply ended every replica, and again after each restart. One workspace took the cluster down.

Each cause was mended, but the ledger is large and will have others. This page is about the kind.

## An exception in apply

The ledger is changed in place, so after an exception its state is half applied. The node's checkpoint needs every replica's state, and the shared log is dropped only after a checkpoint.
So merely stopping the replica would fill the disk. It needs its state from before the entry.

| Option | Verdict |
|---|---|
| Skip the command | It may have been half applied, and a mended release would disagree with the replicas that skipped it. |
| An undo log in the ledger | Every rule would have to keep it, and the bug may be in just that. |
| Keep a frozen image and the entries since, in memory | It costs every healthy node a second copy of what changes, and up to a checkpoint's worth of log, all the time. |
| Set the old checkpoint and log files aside for the stopped range | A second chain of files, with a new format and new kinds of damage. |
| Restart the process with a mark | Every range on all three nodes would pause at the same moment. |
| **Read the state again from the checkpoint and the log, in a worker** | Chosen. It costs nothing until a bug strikes, and needs no new format. |

Only the last was built, so there are no figures to compare. With it a stopped replica is an ordinary one whose log has unapplied entries. Checkpoints, restarts, snapshots and backups needed almost no change, and nothing is gated by a cluster format.
A range that was split off since the checkpoint is made from its parent's entries.

### What an entry lets out

An entry puts records in the node's store, answers calls and sends messages to other ranges, all before its end. The store cannot take a record back.

- Rolling the store's table back was the first idea. A table may be sealed in the middle of an entry, and a worker may be reading it. So the records wait in a buffer, at the cost of one more copy of about 12 bytes each. A look-up from inside the entry waits until they are stored.
- The first version let messages out, on the argument that the commands before the bad one are committed and will apply alike. That is true of a mended release. But a backup of the last good state would lack a verdict that a caller had been told, so messages wait too.

### Who leads a stopped range

| Option | Verdict |
|---|---|
| A stopped replica never stands | If it has the longest log and the third node is down, the healthy one can never win. |
| It stands, and resigns at once | Each election logs an entry that can never be applied or dropped, so the log grows for good. |
| **It stays Raft's leader until it sees a voter that has not stopped** | Chosen. Stopped followers ask for a snapshot four times a second, which tells the leader who they are. They tick a fifth as fast, so a healthy voter wins the election. |

The price is that a stopped range cannot change its members, so it cannot replace a lost disk. One of the simulation's first 150 seeds lost a disk and then cut all power. The range needed a `vouch`, and `status` said only that it waited for a mended release. It now names the missing voter first.

A stopped range with many workspaces stops them all. Cutting the guilty workspace out would take a split, which is an entry after the one that cannot be applied.

### A neighbour that is sealed for it

A seal ends only when the left range absorbs the right one or begins another generation, and a stopped range did neither. So its sealed neighbour waited too, and no backup could finish, since that neighbour seemed to have no leader.
The simulation had long excused the wait. A seed found the backup.

| Option | Verdict |
|---|---|
| The seal times out | [Two ranges could serve one position](merges.md#how-a-sealed-range-gets-out). |
| The neighbour goes on if the stopped log has no merge | A mended leader is still in that generation. It could seal again under the same name, and a late answer about the first seal would end the second. |
| **The stopped leader logs the call-off without applying it** | Chosen. An entry's kind alone says whether it begins a generation, so the committed log proves that the merge is off. It adds one entry, of a kind that 0.7.0 knows. |

If the merge is in the log already, a mended release will apply it with the neighbour's image, so the neighbour must not change. That wait is a known issue.
It also remains if the stopped followers have been left behind and take no more entries, or if the range is stopped at an earlier generation because its stored state cannot be read.
In all these cases the stopped range's leader gives the backup a barrier for the sealed one, with a warning. `StoppedMergeTest` has the call-off, the backup and the wait for a logged merge.

## An exception in a leader

The first plan was to catch the exception, release the call's key and answer. That can charge twice. The call may already be in the log, or parked where it will be proposed later, and a copy would find the key free and unrecorded.
No general code can know how far the call got.

But a leader's own state is all soft, and an election rebuilds it. So the call gets `unknown`, its key stays in flight, and the leader is replaced once its entries are applied. Merges already began a new leader within one Raft term.
A term lasts at least a second, so that censuses and disk reads finish beside a call that is resent without pause.

If the exception belongs to no call, the half-updated part may be one that knows which calls were logged. It could then say `busy` of a logged call. So all of the range's open calls get `unknown` first.
That needs a list of the open calls, which costs each call one small object. Its effect on speed was not measured.

## A state that cannot be read

A decoder checks more than an encoder does, so a bug can write a state that no start can load. That would keep every node down after the next power cut. Such a replica starts as stopped, and each checkpoint carries its bytes on unread.

[Later checks](checks-of-0.8-faults.md) found that this did not always bound the log, and gave such a state a backup.

## Not hiding bugs

Tests that noticed a dead node would now notice nothing. So containment is a policy of the environment, and the default rethrows. The simulation outlives only the exception that it planted, and a node with `-ea` outlives none.

## What is not contained

- A state that applies well and then cannot be encoded. The last good state would be an earlier checkpoint's, behind answers that have been given.
- A new release that throws at an old entry before a logged split or merge. The children's logs would have no state to belong to. Taking that for disk damage would erase the range if all nodes were restarted at once, so the node refuses to start.
