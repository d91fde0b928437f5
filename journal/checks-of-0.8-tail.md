# Trying to break the work on the tail

A model that had written none of it checked [credits and kept answers](credits-for-callers.md), leaders that step aside, crews, cheaper claims and [packed lanes](packed-lanes.md).
Each is a new way to refuse a call that was charged, to give a stale or another call's answer, or to leave a call undecided. It found no loss and no wrong answer, and three other faults.

The machine's load was 20 to 120 on 32 cores, and these runs had six of them. So they say nothing about speed, and the nodes were often starved.

## What was promised

| Promise | How the new code could break it | What judged that |
|---|---|---|
| P1, P3 | A kept or joined answer goes to a call with other amounts, or a key is allowed afresh twice | Interleavings, `bench` |
| P2 | An early election or a move between lanes loses an entry | `bench`, the closing totals |
| P4, P6 | A call is refused and then sent late, or a replaced leader still charges it | All three |
| P5, P8 | A claim that is parked or sent again counts twice, or not at all | `bench`, the closing totals |
| P7 | A shared read or a kept hold is older than its call | HTTP callers, interleavings |
| Every call ends, in its time | A call is lost between the router's queues, or is overtaken for ever | Interleavings, a model of overload |

The audits of `bench` and the history check are unchanged. The simulation gained a fault and impatient callers, and lost no rule. The promises gained one exception, for unchecked scopes.

## What was run

**`bench`** had 45 to 50 s of random faults in each run, most of them just after a split began. A fifth of the calls were hedged, a tenth were resent finish-only, and some were resent with other amounts.
Timeouts were 60 to 250 ms, and holds expired after 3 s.

| Cluster | Callers | Budgets | Faults | Keys | Broken promises |
|---|---|---|---|--:|---|
| 4 nodes | Single attempts | Both kinds | 2 kills, 6 freezes, 3 cuts, 4 splits | 342,141 | None |
| 3 nodes of 2 lanes | HTTP, single and in batches | Both kinds | 16 freezes, 5 cuts, a theft, 7 splits | 199,365 | None |
| 5 nodes | The Java client's resends | Scarce | A kill, 16 freezes, 3 cuts, a theft, 3 splits | 417,780 | None |
| 4 nodes of 0.7.0 | The new Java client's resends | Both kinds | 2 kills, 6 freezes, 3 thefts, 5 splits | 133,952 | None |
| 4 nodes after the fixes, with 4 `servers` | Single attempts, and HTTP batches | Both kinds | 2 kills, 10 freezes, a cut, 4 splits | 152,747 | None |
| 4 nodes after the fixes | The resends of 0.7.0's Java client | Both kinds | 22 freezes, 3 cuts, 4 splits | 114,756 | None |

The second run left 2,155 calls undecided after a minute. It was overloaded from its first second, and 0.7.0 was not run beside it.

**HTTP callers** charged in batches and read usage, alone and with `include_usage`, on a plentiful and a scarce workspace. Each read had to include all that was acknowledged or read before it began, and the closing usage had to equal what was allowed.

| Four nodes | Handovers | Freezes | New keys | Reads | Wrong | New keys that came back `replayed` |
|---|--:|--:|--:|--:|--:|--:|
| This release | 38 | 0 | 57,864 | 22,006 | 0 | 0 |
| This release, beside a build | 112 | 0 | 159,780 | 54,702 | 0 | 53 |
| 0.7.0 | 53 | 0 | 46,704 | 17,740 | 0 | 0 |
| Two of each | 77 | 40 | 53,844 | 21,975 | 0 | 67 |

A node that resends a call may answer `replayed`, and it now resends sooner. The scarce limit was spent to its last unit in the second and fourth runs.
In the mixed cluster, `status`, `nodes` and `usage` of 0.7.0 worked with a new node, and the new ones with both.

**`RandomInterleavingsTest`** drives the router through small windows, new leaders, broken connections and late answers. It passed 20,000 seeds with single attempts, and 3,000 with whole calls too.
It fails in its first seed if a hold's answer is kept, if a kept answer goes to another request, or if a replaced leader's calls are refused.

**Slow disks, slow links and throttled nodes** did not shrink the windows of two patient callers. At 4,000 calls a second both releases kept up through syncs of 150 ms, a delay of 40 ms and a fifth of the CPU.

## What broke

### Patient calls starved

A range started the earliest deadline first. A call of 100 ms thus went 400 ms ahead of a patient one, which is refused after 375 ms. Calls with no time left went first of all, and were answered late.

These are modelled, with the real resender, admission and backlog. The node decides 160,000 calls in the 8 s, and is offered 176,000 with a timeout of 100 ms and 8,000 with one of 2 s.
The last column is the worst second of `OverloadTest`'s slow commits, for which that order was made. Its limit is 700 ms.

| Head start of an impatient call | Patient calls decided | Impatient calls decided | Slow commits, ms |
|---|--:|--:|--:|
| By its deadline, as it was | 3,920 | 83,413 | 587 |
| At most 35 ms | 8,000 | 138,906 | 751 |
| At most 50 ms | 8,000 | 138,739 | 694 |
| **At most 75 ms** | 8,000 | 138,552 | 677 |
| At most 100 to 300 ms | 8,000 | About 139,000 | 730 |

With no head start the slow commits took 2,078 ms. The bound of 75 ms was chosen on that test, and passes it narrowly. The patient calls still waited 1.4 s on average, against 37 ms in the order of arrival.
Our first guess was to keep the order of deadlines and count none as farther than 250 ms. A third to a half of the patient calls then still failed. `MixedPatienceTest` guards this.

Once the slow commits also ran through the Java client's `send`, they failed with 713 ms. Giving no head start to a call with under 30 ms left mended that, and the table is from before it.
A bound of 60 ms passed too, and one of 50 ms barely, so that figure jumps by a tenth between neighbouring bounds. A head start of a fifth to a third of the difference in deadlines gave 589 to 667 ms, but lost up to 2% of the patient calls.

### The shipped client lacked the gain

Kept answers and the queue for timed-out charges served only `Router.attempt`, which only `bench` and the simulation called. A known issue had been removed because of a test that took that path. Without it, that test left 6,833 calls undecided.
The Java client's `send` now has the path, and the known issue is listed again for `charge` and for HTTP.

### A handover could hang

One operator's handover got no answer in 10 s, while replicas were being spread. If its destination has just lost its replica, the leader took the order for a wish to add a fourth, and blocked it until the call's 170 s were over.
That code is old. A simulated cluster showed the hang, and such a handover is now given up at once. We did not prove that the real one had this cause.

## What was not tried

- Rates above 8,000 calls a second, apart from surges of a second. So no workspace was hot enough for a crew to replace a member, and no lane opened under load.
- The Java client's new path in `send` on real nodes, a split with `servers` in a mixed cluster, TLS and several tokens. By reading, a node's router keeps no answers, and a client's has one token.
- Reads of different periods that share a census, which only a unit test covers.
- Lost or old disks, wrong clocks and power cuts, which the simulation has.

## A second check: polls, splits by steps and HTTP on BoringSSL

Another model that had written none of it checked [polls of replicas](polls-of-replicas.md), the [split by steps](split-by-steps.md), [HTTP at scale](http-at-scale.md) and [the shorter way through a leader](call-trace.md).
It found no loss and no wrong answer. It found four other faults, of which three are fixed.

| Promise | How the new code could break it | What judged that |
|---|---|---|
| P1, P3 | A kept answer is another key's, or a slice is cut without its records | `bench`, the impatient clients |
| P2 | An answer leaves before its entry is durable, or a reused table loses a record | Reading, and closing look-ups after kills and lost disks |
| P4, P6 | A reserve that stays queued after its timeout is refused, and then holds | Keys that were sent only once |
| P5, P7, P8 | Budget is lost or doubled between slices | `bench`, reads under load, the closing totals |
| A hold's state is current | A majority confirms a hold that has ended or been extended | Reading, and a rival client |
| P9 | A voter with an old or empty disk confirms a hold, or a child inherits a wrong time | Both runs |

### What was run

Both runs had eight crowded cores, and a build in which a range counts as hot from 1,000 calls a second, so that its slices are cut by steps.

| Callers | Faults | Result |
|---|---|---|
| `bench` on 5 nodes: single attempts of 100 ms, and HTTP batches on a scarce budget | Four splits, two at a time, with a freeze, two wrong clocks, a kill, a cut, a slow disk and an empty disk | 323,734 keys and no violation. 12,877 calls stayed undecided, beside the collapse below |
| The Java client's `send` on 4 nodes, with its own `firstSentAt` and timeouts of 8 to 100 ms. Another client released, committed or extended the holds | Slow disks and links throughout, 8 splits, moves, a kill, a freeze, a cut, a wrong clock, an old and an empty disk | 27,082 keys, and exact totals. None of 40,660 answers after a hold's end said `open`. None of 270 keys that were only refused was charged |

The second run did not count its polls, and its check has not met a planted bug.

By reading, the poll's rule holds. Only a command on the hold's key or its expiry ends it, and an ended hold's state never changes, so that answer may be kept without a poll.
A split, a merge or a change of members is in a majority of the old voters' logs before the new ones can acknowledge anything.

### The windows of a starved node shrank to nothing

Five cold nodes and the generator shared three cores. Eight callers with timeouts of 100 ms offered 5,000 calls a second, and for many seconds under 25 were decided.
A trace in the router showed windows of 5 to 15 calls, and round trips of 75 to 340 ms. `Credit` allows 75 ms for a round trip of such callers. It took the lower rate for the node's capacity, and cut again, since calls wait for a starved thread however few they are.

Our first guess, from one run of each build on crowded cores, was that the newest work had caused it. Side by side on quiet cores, the build from before that work collapsed too.
Keeping the backlog's waits from `Credit` did not help either, in one run.

| Least credit of an I/O thread | Runs | With a second under 100 decisions | Decided, of 66,030 | `OverloadTest`'s node of 1,250 calls a second |
|---|--:|--:|---|---|
| None | 24 | 15 | 11,457 to 66,030, and six runs did not end in time | Passes |
| 1,024 calls | 2 | 0 | 60,164 and 60,336 | 20,000 calls miss their deadline |
| 512 calls | 0 | | | A p99 of 20.7 s, where 15 is allowed |
| **1,024 calls, but at most 250 ms of work** | 12 | 0 | 38,252 to 66,006 | Passes |
| The same, and at least 256 calls | 12 | 0 | 48,378 to 66,030 | Passes |

The rows of 12 and 24 runs are from an empty machine, eight clusters at a time. It grew quicker from round to round, and the builds took turns. The first second of each run is left out.
Such nodes are still overloaded, and the median wait was seconds in most runs. Round trips of over 250 ms can still bring the credit down to 128 calls.

### A half close cut requests in two

A caller pipelined requests over TLS and closed its sending side. The decoder heard of that end while later records still waited, so a request that lay across two records was answered `invalid`, and the rest were dropped.
It now hears of the end after the last record. Random callers found this, with TLS 1.2 and 1.3, records cut anywhere, bodies around 1 MiB, streamed batches, slow readers and resets.

One fault remains, and the build from before this work lost such answers too. If reading is paused for a full pipeline when the caller's side ends, Netty takes the socket out of epoll and fails to put it back. The connection then closes with requests unanswered.

### A node undid `taskset`

Once a node had pinned its decision thread, it took an operator's new set of cores for its own doing, and later moved its threads back to the cores that it had started with.
It now takes no core while the process has other cores than at its start. A unit test showed this, and no real node did.

### Changed tests

Three tests of splits are looser, as their author says. `FullFleetTest` allows 5 s where it allowed 1, and `RouteAnnouncementTest` 12 s for 1.5, since a split is now slower by design.
`CrewTest`'s spread runs with four I/O threads, so nothing bounds the servers of a spread on nodes with one.
`RandomInterleavingsTest` accepts an older hold only if two replicas confirmed it after the attempt began. The other changed tests of the router, the beat and the decision thread are as strict as before.

### What was not tried

- Splits and polls beside nodes of 0.7.0, and 0.7.0's clients. The Python and TypeScript clients, and the Java client's scopes.
- Power cuts. A killed process keeps its unsynced writes, so only the simulation shows that no answer leaves before its sync.
- Pinning on real nodes, in containers or beside another node. By reading, a cpuset that changes under a pinned node can leave its threads on the cores that both sets share.
- Proxies, a renewed certificate, and nodes so full that they run rounds or send callers elsewhere.
