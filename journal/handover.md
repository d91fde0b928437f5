# A handover with no election

## The problem

On the rig of 4-core machines, handing a range of 95,000 calls a second to a follower made two seconds' p99 1,500 to 1,950 ms. Seconds in which
slices were handed over had 100 to 240 ms against a usual 60. Callers gave up after 100 ms, so a gap near that long turns into resends.
The causes below were found by reading the path and counting hops; their shares on the rig were not measured.

| Cause | Now |
|---|---|
| No call was started for seven hops and three syncs: drain, handover, vote, first commit | Three hops and one sync, all of it the drain |
| Calls waited out the drain at the old leader, and only then were sent on | They are sent on when it begins, and wait at a successor that has been nominated |
| The leader stopped as soon as the successor answered, however far behind that was | It goes on until the successor has synced all that came before the probe |
| The successor's limiter assumed 40 answers a millisecond, and its connections had no pace | It is told the range's rate and callers at its nomination, or when it stands after a failure |
| A node announced routes only while it was busy, which it no longer was after giving away its one hot range | The changed ranges' own rate decides |
| A busy node told every caller of each change to an idle range | The same rule |

## Options for the protocol

Only the first and last were built. The others were compared by reasoning.

| Option | For | Against |
|---|---|---|
| The successor stands | Plain Raft | Four hops and two syncs after the drain |
| The handover counts as a vote | Two hops fewer | [Unsafe](raft.md#choices): a restored sender votes again in that term |
| Votes are gathered beforehand, while the leader goes on | No gap | A promise that is durable but not yet in force, which recovery would have to learn of |
| A committed entry reserves the next term | No gap | A new kind of entry, which snapshots must keep and a failed handover must void |
| **Elections use every 32nd term, and the winner owns those between** | One message, no sync, nothing stored | Terms jump. Nodes of 0.3.0 stand for any term |

Terms between two elections behave as one term whose leader moves. Each successor has its predecessor's whole log, and no election can lie between them.
A sender that forgets its succession does no harm, since it can only stand for a later term. A successor that forgets it is another run, which the message does not name.
The model showed that this last rule matters only with two old disks: with one, the sender reminds it of the term.

New nodes always stand for a 32nd term, which 0.3.0 accepts. A leader gives a term away only after a quorum has answered a probe sent in format 4.
Those voters had not voted in that term, and refuse 0.3.0 from then on. Without that rule the model elects two leaders among five voters.

The successor serves once it has applied the inherited log, but changes members or hands over only after its own first commit. It also inherits the
knowledge that links are quick, so its calls do not wait for a round trip about [the time](clocks.md).

The drain stays. An offered entry needs its witness before the leader may store it, and the successor must apply it before it can look a key up.
So the successor could not start sooner by taking over first. The drain overlaps the two hops that a redirect takes anyway.

## Each step by itself

`HandoverTest` sends one charge a hop through whole nodes, in virtual time, and follows redirects. A usual call takes 5 to 7 hops.

| | Longest wait, hops | Calls that took over 7 |
|---|--:|--:|
| Before | 14 | 7 |
| No election | 11 | 4 |
| ...and callers sent on as the drain begins | 13 | 2 |
| ...and what has been started goes into one last entry | **9** | 2 |

The third row was a wrong guess: that the few calls queued behind two entries in flight could be left to the end of the term. They waited for the drain and then travelled.

## On real processes

`workloads/variants/hot-handover.json` on three nodes with TLS, on a quiet 32-core AMD EPYC VM, old and new in turn. "Old" is the same build with successions, nominations and the limiter's warning off.
The five moves were meant to meet added delays, but `bench` makes no call to a node that has a fault, so they all began together in the last second.

| | Old | New |
|---|--:|--:|
| That second's p99, ms | 95, 69, 173 | 41, 49, 42 |
| `busy` answers in the run | 4,116; 2,121; 5,156 | 0, 0, 0 |

Three pairs on a crowded machine showed nothing beside its own stalls.

## One slice's split

A range at 80,000 calls a second was cut into 32, a slice at a time. Applying a cut took the leader 0.4 to 2.1 ms of CPU, and usually 0.65. The two seconds
of cutting had a p99 of 26 and 31 ms, against 21 to 28 before. That is one run on a shared machine, and nothing was changed for it.

## Left

- A node that has never led runs its request path cold. With 0.3.0's handover, the first two cost 90 and 245 ms, and later ones 20 to 31.
- A split's child still asks for the time once before it starts a call.
