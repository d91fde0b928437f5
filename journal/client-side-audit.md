# Auditing from outside

## The problem

A benchmark that does not check its answers rewards cheating, and a check that calls the ledger repeats the ledger's
mistakes. So the audit sees only requests, answers and the caller's clock. It has to cope with tens of millions of keys in
one process, with dozens of processes that never meet, and with P8, which is a claim about a sum at moments nobody observed.

## Options

| Option | Why not, or why |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Not tried. The search is exponential in concurrent calls, and one hot limit has thousands open. P8 also allows denials that no serial order explains |
| Compare final totals, as the first Valkey and PostgreSQL driver did | Catches a double charge. Blind to wrong denials, to holds that overlapped beyond the limit and were released, and to stale reads |
| Replay a model in order of `decided_at` | Trusts the clock under test, has only milliseconds, and commits carry no time |
| **Bound every sum from both sides** | Chosen. One sort and a binary search per question, and evidence from several processes simply adds |

Each effect lies between the first send and the first answer. That gives three growing sums (admitted, used, freed), each with
an early and a late version. A denial between `s` and `e` is wrong if `amount + admitted.atMost(e) - freed.atLeast(s)` fits:
the rule that the ledger denies by, evaluated on what callers know. The escrow model had shown that a stricter reading would
reject the only policy without `busy`: 27% of its denials would have fitted at every instant. The audit counts those apart.

The price is slack of one round trip. At 80,000 a second and 2 ms, some 160 requests are undetermined at any moment, so a denial
that is wrong by less than their sum passes while traffic is heavy. The last read is exact, and so is everything about single keys.

## One key

Most promises need no sums. P6 looked hard, since a refused attempt that did charge is invisible until the resend. The trick is
to count attempts that may have made the decision: all plain ones, less those refused, less those answered `replayed`. A decided
key with a count of zero breaks P6, in whatever order the answers came. This needs each attempt to arrive at most once, so it is
weaker when the library resends.

## Memory

The first plan was a table of primitive rows for all keys, about 80 bytes each. But a key needs its attempts only while someone may
still resend it, and then that someone holds a reference. So its attempts are plain objects that mostly die young, and a finished key leaves
40 bytes per effect in chunks of `long`. History keys are recomputed from their number and take nothing. A limit that stayed far from
its size and was read only at the end keeps totals alone.

## One set of rules

The simulation once had a checker of its own, and each had rules that the other lacked. Only bench's knew that a replayed answer made no
decision, or that a read can show too much `used + held`. Only the simulation's knew deleted limits, owners and `resets_at`. Now both use
`bench/audit`, with the stricter rule wherever they differed. The independent opinion is the Python [history check](history-check.md).

Key rules take a list of attempts, as the simulation's did, because a rule over a list can be read. Bench runs them again at each answer,
and folds a request's resends into one entry. Sums are kept as bench kept them, by tick. That is looser in one case, a hold that begins
and ends during a read, so the simulation also keeps such holds one by one.

## Many processes

If every process sent to every workspace, the evidence for 40,000 mostly cold workspaces would be as large as the history, since time
buckets would hold one event each. Coarser buckets would blunt the audit, and exchanging questions would need a second round.
Instead each workspace belongs to one process, and only those above a quarter of a process's load are shared. No barrier is needed at
the end either: everyone reads the shared workspaces, and the last read is the exact one.

## What went wrong

| Bug | Found by |
|---|---|
| Facts kept without times were placed before the limit was put, and held to a limit of 0: a false P5 | The scripted violations, which demand exactly the expected promise |
| Two limits of a workspace were put with one change id, so the second was taken for a resend | `every-feature.json` |
| A move event failed when the balancer took the chosen server first | The same file, on a busy machine |
| The generator caused the collapse that it reported | The first run at 80,000 a second |

That collapse had two parts. Under ZGC the generator's threads sat in `shmem_fallocate` with 560,000 page faults each, because that heap
gets no huge pages on this kernel; touching 4 GB took 2.8 s, against 0.2 s under Shenandoah. This was real, but changing it cured
nothing. The cause was that Netty 4.2 runs queued tasks for up to a second before it reads again, and the pacer kept the queue
full. Answers lay unread, the 100 ms timeouts fired, and the retries made more tasks. Now a lane reads between any two turns, and a turn is
bounded. The lesson is in every report: the generator's lag stands beside the waits.

## Random faults on real processes

The first 30 minutes of `tallyhall chaos` (commit 03a1229, five nodes) dealt 220 events: 19 wipes, 18 restored disks, 19 kills of all
nodes, and 18 or 19 of each other kind. The audit of 2,517,871 keys, 454,727 of them denied, was clean, and nothing was undecided.
The longest wait was 71 s, when restarted JVMs took 36 s and more to start on starved cores.
A second run on later code (6315f16, 168 events, as starved) was clean too, with a worst second of 52 s. Neither says how fast
recovery is on an idle machine.

## The generator at a split

Reporting the lag by second showed that the generator alone missed the 10 ms target: 12 to 20 ms at p99 in the split's second, against
0.6 in calm ones. Forty callers share a thread, and each was redirected, learned 32 routes and opened connections in code that had never
run. Connecting every caller to every node beforehand would have hidden work that the servers really face. Instead throwaway callers with a
wrong route run that code first, which brought the lag to 2 to 7 ms in three runs. Having the JIT compile untaken branches
(`-XX:PerMethodTrapLimit=0`) made no difference beyond the noise.

## Parts of a run on many machines

Eight generators' part files together passed 64 MiB, and merging 80 took six minutes. Sums over shared workspaces were kept
by 50 µs, as JSON maps, although the clocks may differ by 10 ms. They are now kept by a quarter of the clock error, or more
coarsely once parts times workspaces would pass a million steps, and written as varints. That weakens only the checks
on short-lived breaches. 150 copies of one real part of `fleet.json` merged in 17 s on four busy cores.

A part that is late could have made the others wait, through a barrier in the cluster. But faults from outside are timed by
`--start-at`, so the start stays fixed. Each part instead accounts for its own share of the history, with the time at which it
was charged, and replays only that share.

## What a call costs the generator

On a busy machine, a generator thread took 5.5 µs for each charge of `peer-hot.json` at 75,000 a second. For each arrival of
`one-range.json`, which is 1.6 calls, it took 11 to 14 µs. The profile is flat: no method has a tenth, and the client, the audit
and the generator share the time. Nothing was tuned. Callers are instead divided among threads by their calls rather than their arrivals.
