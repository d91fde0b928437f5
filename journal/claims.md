# Claims on a gathered budget

## The problem

Near the end of a budget, every denial waited for two censuses of all ranges ([escrow](escrow.md)). A census runs at the slowest of 32
writes, so `last-drop.json` gave a worst second of 99 ms in one run on twelve servers, and left 933,000 requests undecided in the next.
One silent range blocked all denials. Most early denials would have fitted at every instant. One unsplit counter did far better.

## Options

| Option | Outcome |
|---|---|
| Keep the two-census proof | Measured below. It is the code of `25408c6`. |
| Deny only what does not fit at one census | Exact, and collapsed: 9.7 s ([escrow](escrow.md#denials-that-would-have-fitted)). |
| One counter always | Measured below. It is bounded by one thread, which is what escrow is there to avoid. |
| Ask home with no durable claim | Not built. It saves one write (7.8 ms against 9.5 in a discrete-event model), but each new leader would have to fence its predecessor at home before serving any key. |
| Count a verdict in home's counters | Not built. A hold would then be counted in one range and ended in another, and a census that reads them at different instants could miss it. |
| **Escrow while budget is plentiful, and durable claims on one exact pool when it is scarce** | Chosen. A decision takes two writes and a round trip, and waits for no third range. |

## Measurements

One 32-core EPYC VM for 8 nodes and the generator, `--nodes 8 --rehearse 10`, one run of each, the two policies in turn. Both builds predate the
flow control and the faster tables of this release. No run had a violation or a wrong denial.

| Workload | Policy | Median, ms | Worst second's p99, ms | `busy` | Undecided | CPU a decision, µs |
|---|---|--:|--:|--:|--:|--:|
| `last-drop.json --duration 30` | Two censuses | 29 | 5,997 | 1,167,670 | 0 | 157 |
| | Claims | 10 | 74 | 0 | 0 | 159 |
| ...confined to 16 cores | Two censuses | 6,914 | over 15,000 | 7,597,024 | 271,199 | 173 |
| | Claims | 43 | 2,007 | 396,016 | 0 | 109 |
| `long-holds.json --duration 56` | Two censuses | 17 | 442 | 2,863 | 0 | 225 |
| | Claims | 9.3 | 406 | 716 | 0 | 229 |

Claims win, but miss the goals of 40 ms on 32 cores and 250 ms on 16. Seconds with plenty of budget already took 20 to 40 ms and 76 to 311 ms there.

The three policies were then run in turn on a machine that other work had starved (load average 62 to 124 on 32 cores), with cold JVMs:
`--nodes 3 --scale 0.25 --duration 20 --warmup 6 --set 'groups.*.holds.ttl_s=6'`. Two censuses is `1b01e4e`; the others are `9c86d81`, and one counter is
`variants/last-drop-unsplit.json`. The noise is too large to rank the first two.

| Policy | Median, ms | Worst second's p99, ms | Undecided |
|---|--:|--:|--:|
| Two censuses | 231, 38, 25 | 7,700; 238; 177 | 0 |
| Claims | 69, 17, 754 | 1,450; 145; **10,355** | 0, 0, **468** |
| One counter | 5.4, 5.4, 5.1 | 55, 58, 44 | 0 |

**One counter still wins at a rate that one thread can take, and claims can still collapse when CPU is short.** A claim needs three writes' worth of work
on two ranges, so a node that is barely keeping up is tipped over when gathering begins. That is a guess from the timing, not a trace.
`per-minute.json` and twelve servers have not been measured here.

## What building it changed

- **A child inherits the round of an ended period.** A split copied only current periods. A child with an inherited hold would have
  freed it alone while home took its pool for exact. Found by reading; the model has it as `BROKEN_CHILD_FORGETS_THE_ROUND`.
- **Only a new leader waits before it answers a census.** The plan had every question carry home's count of verdicts. But a leader submits
  the copy before it tells a caller, so any later question is behind it in the log. Hold listings and backups need the same wait.
- **A record keeps its claim's time,** which may lie before the last backup. So the next backup starts at the oldest pending claim.
- **`AGAIN` gathers at once.** The plan took a census first, in case usage alone would deny. Home now judges with the last usage proof, which
  costs nothing, so a request larger than the limit gathers nothing.
- **Only granted amounts count as demand.** Otherwise one absurd request would keep a budget gathered for 20 s.
- **One amount is no rate.** One huge charge kept a budget gathered for 8 s, and `EscrowTest` had been loosened to wait for that. An amount from the pool now counts
  only as far as the last second, or the amount before it, bears it out. Discounting every amount left holders unfunded after their first charge, and failed three tests.
  A budget that was gathered for the huge charge is scattered once a later claim shows that the rest is ample. Scattering as soon as the charge was paid
  would also have scattered a last 100 units.
- **Exactness ends 500 ms after an expiry,** not 400: it is the grace that one range already gives its own holds, and the simulation's clocks passed with it. Both are [now 250 ms](bugs-found.md#two-allowances-that-added-up).
- **A claim in a period that home has differently gets `AGAIN`,** even a commit. The first version paid it from the nearest period, and a
  test of version 1 data under other zone rules found the usage on the wrong day.
- **An overdue reservation holds a census back even before it is copied.** Home had paid for one whose verdict was lost until long after its expiry,
  and a cut stopped above it. The simulation found that once in 10,000 seeds.
- **A new home asks all its holders at once.** It used to find them one by one from the gaps in the tiling. When a split moved home's
  leadership, that second took 373 ms (`long-holds.json --scale 0.15`, three nodes, a busy machine); afterwards 31 ms. One run each.

Extending the model to cuts, two limits and excess broke nothing in the design. Three ranges with a cut and excess did not finish in 5 GB.

## Usage reads

A read must see all that was acknowledged before it, so it cannot use a census that has already begun, and a cache would break P7. Reads now
begin at most 20 censuses a second, after a burst of 16, and those that arrive meanwhile share one. In `ClaimsTest`, 2,000 reads in two
seconds cost under 60 entries on each range. The price is a wait of up to 50 ms for a read of a workspace that is polled that often.
A single read still costs a write on every range.

## What still waits

- Every decision on a gathered budget waits for home, and placement does not count claims as load.
- Denials wait for a holder that is silent while the budget is gathered, or beyond the next expiry that it may have. Where holds expire all the
  time, that is under half a second, so a dead leader anywhere delays denials until its successor answers.
- The simulation did not catch three planted bugs in 400 seeds: `census-misses-a-told-verdict`, `final-with-a-pending-claim` and
  `child-forgets-the-round`. Named tests do.
