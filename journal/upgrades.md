# Letting formats change

The first release could not have a second. Its JSON reader refused a missing field, so a directory whose log was
written before a field existed would not restart. Frames between nodes had an exact version, and an unknown one was
dropped with a line that named nobody. Nothing said when a new command might first be logged.

No test saw this, because every test wrote its data with the build that read it. The one stored folder was read by the
build that had made it.

## Missing fields

| Option | For | Against |
|---|---|---|
| Every missing field is null or 0 | One switch. It was already used for the node's own file. | A null list or descriptor fails much later, on the decision thread. Each new field needs a default in a constructor, as `JoinResponse` had. |
| An annotation on each new field | Explicit. | Forgetting it breaks only old data, which is the case that nobody runs. |
| **The default follows from the declared type** | Nothing to remember: `@Nullable` gives null, and numbers, text and collections give 0 or empty. | A new nested record or enum must be `@Nullable`. |

## When a new command may begin

| Option | For | Against |
|---|---|---|
| Each range's leader asks its own replicas | Needs no directory. | A range moves to any node later, and escrow messages cross ranges. |
| The operator finalizes the upgrade, as in Kafka and CockroachDB | Leaves time to go back. | A step that gets forgotten, and a default that leaves fixes off. |
| **The directory takes the lowest version that its members read** | No step. A dead member holds it back until it is removed, which is the safe side. | There is no way back once the last node is upgraded. |

The version is worked out in the directory's apply, from the members' own registrations, so it needs no command and no
race with a joining node is possible. It spreads with the settings. A frame also carries the version that its sender
uses, and the receiver adopts it: otherwise a follower could hold an entry of the new version, become leader before the
settings reached it, and pass the entry on under the old one.

Version 1 is the exception. Its nodes report no version and drop frames of any other, so they are upgraded together,
once. The layout of a frame up to the sender's greeting never changes, which is how a refused node is named.

Founders register one by one, so a cluster that is founded by nodes of two releases can begin the new format before an older founder has registered.
That one is refused until it is upgraded. Waiting for every founder was not built: nothing has been decided yet, and one that never starts would hold the format back unlisted.

## Testing against the last release

`UpgradeTest` rolls through a cluster whose nodes merely claim to read the next version, so it cannot show that real releases agree.

| Option | For | Against |
|---|---|---|
| Stored folders and a stored backup | Seconds, and no history needed | One node, so no messages, and no way back |
| A stored build of the last release | No history needed | Tens of megabytes in the repository for each release |
| A build from the history | Real nodes of both releases | A build and two minutes of load |

We use the first and the last. The history check already judges every answer, so the upgrade is one more list of faults for it.

The way back was a side effect at first: "a release writes its newest version at once" allowed a new node to write a checkpoint that the old one cannot
read. Now a range writes images of version 2 until the cluster's format is 3, and the test takes a node back after it has written a checkpoint.

## How far back nodes may differ

Each release runs beside the one before it, and no further. Running beside 0.2.0 cost seven special cases, and no test covered
them once the upgrade test had moved on to 0.3.0. Stored data is another matter: every released format is read for ever.

| Option, for a folder of format 1 or 2 | For | Against |
|---|---|---|
| Refuse to start, and ask for 0.3.0 first | The earliest error | The data would not open without a second release at hand |
| **Open it, and refuse peers older than 0.3.0** | A lone node, or a cluster stopped together, just works | A rolling upgrade learns of it only when its first node stays unready |

The refusal goes by the format that a sender *reads*, from its greeting, and not by its frame's. A node of 0.3.0 with an empty disk
sends frames of format 2 until it has joined, so refusing those would have locked it out.

Tried with three real nodes of 0.2.0: the one put on 0.4.0 stayed unready and logged the steps, and the other two went on deciding.
Started together on 0.4.0, all three reached format 4 and replayed the earlier keys.

A ledger that has not applied `Command.Upgrade` still writes an image of version 2, since that number is
what records it. The history check's allowances for 0.2.0's rules are gone, so an upgrade is judged like any other run.

## What 0.8.0 deleted, and what had to stay

Release 0.7.0 still admitted nodes of 0.5.0 and served protocol versions 2 and 3, though no test ran a load beside them.
Release 0.8.0 refuses both. A review had put the saving at 1,400 lines, with old node files. It is 282 lines of the product, against 104 new ones.

The estimate assumed that a cluster never runs below format 7, and that is false in three ways:

- Every node starts at format 5, also one of 0.7.0 or 0.8.0. So a new cluster, and a node with an empty disk, send frames of format 5 at first.
- A cluster that is stopped on 0.5.0 and started on this release runs in its old format until its last member has started. Its nodes exchange old entries, snapshots and claims meanwhile.
- A member that is dead, and was last seen on 0.6.0, holds the format at 6 until it returns or is removed. Nodes of 0.7.0 may run in such a cluster, and they choose their messages by its format.

So we asked of each piece of code whether it serves a node that *runs* an old release, or a cluster that *is in* an old format. Only the first kind could go.

| Deleted | It served |
|---|---|
| Six older forms of answers, and the request with tag 30 | Clients of 0.5.0 and 0.6.0 |
| Resending a PUT or a listing in an older form, sending calls without their numbers, and waiting on an unknown request or on ticket 0 | A client's calls to nodes of those releases. No request has been added since 0.7.0 |
| Frames of formats 3 and 4, and frames without a greeting or a mark | Nodes of 0.5.0 |
| Raft's two messages about seals, the call `testify`, and the last five fields of a `DiskWord` | Nodes of 0.5.0. Release 0.7.0 sends neither message, makes no such call and reads none of those fields |
| The refusals to let a node of 0.5.0 move, and to vouch for one of 0.6.0 | Such nodes, whose answers are no longer heard |

| Kept | Why |
|---|---|
| About 60 lines that ask for the cluster's format, with the snapshot chunks of version 2 and the old forms of claims and recalls | The three cases above. Backups have those chunks too |
| `Application.receiver`, `Prepared.marksLosses` and a `DiskMark`'s empty list of stamps | Release 0.7.0 reads them, and the marks are stored |
| The wait of 30 s before a vouch in format 5 | A node of 0.5.0 that is refused may still run and hold a seal. Release 0.7.0 also sends that outcome |
| The HTTP answers for clients of 0.5.0 and 0.6.0 | HTTP has no hello at which to refuse them. Without `released`, a client of 0.6.0 would drop a stream's work in silence |

| Option | For | Against |
|---|---|---|
| **Refuse old nodes, and keep the gates** | Every folder opens as before | Most old forms stay |
| Send the newest messages whatever the format is | Some gates go | Each receiver of 0.7.0 must be shown to take them in an old format, and some would store what that format lacks |
| Raise the format to 7 at start-up | The gates go | Nobody could go back after a mistaken first restart, and nodes of 0.7.0 would not know of the rise |

We tried only the first. A few gates, such as the spacing of claims, guard a pace and no bytes. They could go, but each saves a line and changes timing in a state that few tests reach.

An old Java client prints its own error, which names both versions but cannot say what to do. So the node warns of such a caller in its log, once a minute at most.
