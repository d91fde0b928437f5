# Background work lives on the node's room

## The problem

A hot leader's two threads are up to 85% full before any split, and one merge took 40% of a core beside them. While it gave away five slices a second on servers of four
cores, its decision thread went from 42% to 55% of a core and waited for one for 30% more, and its reading threads took 8 to 14%. With 100 million keys of history a split was slow for 35 s.

Only snapshots were paced, by the decision thread's spare time. They hurried when the node was overloaded, which deepened the overload, so a second rule guessed whether the copies had caused it.

## Copies come from a follower

A follower has the same records and, for any entry that it has applied, the same state. Raft already took a snapshot from anybody. So the leader keeps what only it can do, which is
to hold its log, and sends an *order* four times a second. The source answers with how far it has come.

| Question | Choice | Why not otherwise |
|---|---|---|
| Who picks the source? | The leader asks its followers in turn, and itself last. It orders from itself by the same messages | The receiver does not know who is up to date. A local short cut would be a second path |
| Which follower? | One declines if it is fuller than the leader by over a tenth, or slow | Always a follower would give the hot leader the copies of every range that it follows |
| Which state? | Any at or after the entry that the leader had applied | An earlier one may not name the receiver as a member, nor join the log that was kept |
| How many at once? | Two for a leader, as before | Each order pins log in the leader's heap, so four would double that bound |
| Beside release 0.3? | The leader sends it, until format 4 is in use | An old receiver refuses an offer that is not its leader's |

The first version waited 3 s for a silent source. Two tests of splits then failed: a follower had just died, the other needed the snapshot to count, and the leader stepped down first.
A source that neither reports nor keeps up is now left after half a second.

The simulation strikes any node that sends a snapshot, and so strikes followers. Of 100 seeds, 66 catch a follower that sends an earlier state as the ordered one, and 75 one that leaves out older records.

## One rule for resting

`BackgroundPace` turns the decision thread's busy time, which counts its waits for a core, into a rest for each unit of work: none up to 20%, rising as a square to nine at 70%.
`Throttle` takes that rest wherever a worker touches a file, which is every 128 or 256 KB, by the processor time used since the last.

| Option | Verdict |
|---|---|
| Cut every job into steps, with timers between | Not built. Each piece would wake the decision thread, and wake-ups are what a full node lacks |
| Bytes a second for each kind of work | Not built. A byte's cost differs between kinds, machines and cold code |
| [Niceness](background-threads.md) alone | It orders the threads that wait for a core, but leaves a merge free to fill any other for seconds |
| **Rest inside the worker, by processor time** | Chosen. No job knows of it, so checkpoints, imports and backups got it with no change |

Work must not fall behind for good:

- Each lane keeps a tenth of a core.
- Flushes rest less from two waiting tables on, and not at all from three.
- A merge rests less as new records overtake it, and not at all once they are half as many as its own.
- No job rests once 0.75 s have passed since it was submitted. That bounds the wait of a log segment or a manifest behind a checkpoint, without a lane of their own.

Exports got their own lane, so that a resting one never holds a thread that a look-up needs. They rest three times as long, as an estimate of sealing and sending on other threads.
A repair no longer hurries because a peer is silent: that is when the survivors are fullest. Only a copy without which a range cannot commit does.

## What is not known

The thresholds are reasoned from the figures above, and not tuned. No quiet machine has timed either change, alone or together.

Six nodes were profiled through a split on a machine at a load average of 100, which ranks costs and says no more. Orders and arriving snapshots were 1 to 2% of the decision
threads' samples, and the JSON of calls between nodes 5% on the leader and 15% on the takers. About 33 methods were thrown away on the leader and 14 on a taker, most of them in code that every
call passes through.
