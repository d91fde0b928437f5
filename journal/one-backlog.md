# One backlog, and what may steer the windows

## The problem

A call could wait for an election, for the followers' time, for its own node's clock, or for the log. Each wait had its own list and bound, and only the last was fair or knew a deadline.

The limiter took every slow or refused call as a sign that the node was full. But reads wait for a census, claims for home, and old resends for the disk.
One workspace's trouble there shrank the room, and cut the windows of all callers.

## The design

- All four waits are in `Backlog`. A call carries the first question about the time that is asked after it came, and the gate is checked when it starts.
  A range asks once for all the calls that need it. Before its node leads, a range has a backlog of the same class, which is then emptied into the leader's.
- Only decisions that wait for the node's own thread and log steer anything. Reads, checks and look-ups have their own room, and their own turn in every queue, also in the Java client.
  A decision *steps aside* when it becomes a claim or needs the disk.
- Disk reads take turns by workspace, with only 16 jobs at the workers. A read that has outlasted its caller is refused unread.

We had meant to end with one controller and fewer lines. **That was not achieved.** The change to the queues and the limiter added about 90 lines, and only one class went.
Pace, windows and room were tuned on separate machines, and we did not rewrite them without such machines to check the result.

## One controller, later

Six classes were then folded into `Admission`, with `Pace` and `CallerFlow` as its parts. They had 696 lines, and now have 585. The rules that were tuned on separate machines are unchanged.

What went is a second count. A call used to be counted by number in the limiter and by bytes in a `RequestRoom`, and a wrapper did the latter for forwarded calls. Now a call has one weight, in units of 512 bytes, and one place.
The simulation therefore runs the bound on memory too, which it never had. The price is that a small heap now also bounds the reads under way: a thread with 128 MB takes 1,024 usage reads, where it took 4,096.

`BodyRoom` stays. It admits an HTTP body before any call has been parsed from it, and for all threads together.

## Old resends

`variants/old-resends.json` offers 25,000 old keys a second to a slowed disk that reads about a quarter of that. Three nodes and the generator shared four cores of a crowded machine, so the tails are noisy.
The first two rows ran in turn, and the third later, on a newer base. Every audit was clean.

| Build | The flooding workspace's new keys: undecided of 64,209 | Their p99, ms | Neighbours' p99, ms |
|---|--:|--:|--:|
| Before | 6,437; 5,419; 5,950 | undecided | 116; 42; 44 |
| Turns at the disk, and stepping aside | 0; 0; 0 | 315; 358; 344 | 46; 139; 91 |
| ...also for reads that are refused at once | 2; 5; 2 | 128; 63; 69 | 79; 47; 50 |

These runs show no gain for the neighbours, who had connections of their own.

**Wrong guess:** that the second row's new keys waited at the disk. Their median was 205 ms, which is how long a client keeps an attempt. A log of the windows showed them cut:
a read that found the queue full had never stepped aside, so its refusal counted as an overrun.

The few that are still undecided are probably new keys that pass a filter by chance. They get a turn apart from the flood only if the resends carry their true `first_sent_at`, and this workload's do not.

## A replay that needs the time

Seed 72019355 stuck over a link of 3 s. A call with a record passes the gate as a replay. If the record was a subject's binding, the call then waited for the time by itself, with its deadline running, and was always shed.
Two other places did the same. Such a call now starts over and waits at the gate, which gives back the time spent there.

## Twice the peak

`variants/twice-the-peak.json`, with three nodes on four cores of a quiet VM, one run each:

| | `62d9cf90` | With one backlog, and all else that 0.6.0 had gained by then |
|---|--:|--:|
| Peak, a second | 906,000 | 689,000 |
| Goodput in the flood, of the peak | 88% | 86% |
| Largest backlog; seconds to drain it | 4.8 million; 7.5 | 7.2 million; 11.8 |
| Undecided | 1,529 | 1.6 million |

The generator fell 6 and 9 s behind, against a deadline of 10 s, so these runs measure it as much as the nodes. The lower peak was not traced.

At `f08e0f10` and just before it, three nodes ran on two cores, so that the generator could offer twice their peak: `--scale 0.5 --duration 48`, with 20 callers on ten other cores.

| | First | Second | Third |
|---|--:|--:|--:|
| Peak, a second | 294,000 | 301,000 | 265,000 |
| Goodput in the flood, of the peak | 85% | 90% | 82% |
| Largest backlog, in seconds of the peak | 3.9 | 5.3 | 6.5 |
| Normal again, seconds after the flood | 6.1 | 7.0 | 8.9 |

So one run missed the goal of 85%, and each took about 2 s longer than its backlog. The generator still fell up to 1.9 s behind.
