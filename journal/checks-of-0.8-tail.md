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
