# When claims overload a node

## The problem

[Marks](expiry-marks.md) had removed the cliff at which home could not deny. Yet on a 32-core VM whose host was busy, `long-holds --scale 2 --nodes 8` and `scarce-hiccup` both collapsed as soon as their budgets were gathered, and stayed so.
They decided 23,000 to 57,000 of 80,000 requests a second, and 5,000 to 22,000 of 60,000.

## Causes

We probed and profiled smaller copies on 12 cores.

| Seen | Cause | Change |
|---|---|---|
| Verdicts took 200 to 900 ms, for callers who wait 100 or 250, while admission took the node for quick | A call steps aside once it is a claim, and counted as served. So a full node went on starting claims, and its turns grew | Where claims are pending, a call counts as eight of a turn's starts. The rest wait in the backlog, which steers the windows |
| Eight scarce ranges stayed on five of eight nodes | Probably that the balance knew only requests, though a claim is several times the work | Claims count as work |
| Forty slices stayed on three nodes until the sixth second | Copies waited 3 s for a surge to pass, although the workspace had just been split for it | Such slices move as soon as they have load. In the model of 12 nodes, ten led one within 2.5 s, against 5.0 and 5.8 |
| Shedding late steps took 7% of home's thread | One late step had the whole queue decoded and encoded again, for each entry | Only the next entry is |

The rest of the profile is flat. Of a decision thread, applying takes 38%, and scans of the pending claims and waiting commits about a fifth under overload.

The weights in `Traffic` and `Escrow` are estimates from that profile. Their effect was not measured by itself.

## The weight of a start

The weight has [since become three](scarce-cost.md#the-weight-of-a-start).

`long-holds` at scale 1.5 on five nodes and 12 cores, cut to 24 s with shorter holds, from a cold start. One run each; the first was under a profiler.

| Weight | Undecided | A verdict's time under overload, ms | Outcome |
|---|--:|--:|---|
| 1 | 142,531 | 130 to 560 | Never recovered |
| **8** | 330 | 50 to 190 | Recovered by second 14 |
| 32 | 4,159 | 30 to 55 | Still behind at the end |

A longer rest for the sweeper beside many waiting commits would have saved up to 5%. It made a new leader too slow to bill them, so it was taken back.

## Results

On 32-core VMs with `--tls --jvm-option=-XX:ActiveProcessorCount=4`, one run each, all with clean audits. **The two columns are from different VMs**, and the first one's CPUs waited four to seven times as long for their host. So they overstate the gain.

| | Before | After |
|---|---|---|
| `scarce-hiccup`: calls without an answer | 925,169 | 11 |
| `long-holds --scale 2 --nodes 8`: the same | 1,251,283 | 13,287 |
| ...its worst second from 10 to 29, ms | Undecided | 121 |
| `scarce-split`: worst second, ms | 156, with the split done in 1.0 s | Not run |

## The collapse after a split

**`long-holds` misses its goal of 300 ms by far.** Its split from 8 ranges to 32 stops nearly all decisions for 0.2 s, and then leaves a backlog that lasts until the period ends, 20 s later. Meanwhile it decided 30,000 to 72,000 a second.
The fullest decision thread ran for 75% of the time and waited for a core for 22 to 46%, against 10% before. So the machine is full once the callers' resends share it with the nodes.
In that run the slices were also copied at once, by a first form of the rule above. It no longer applies to slices that already have load, and the run was not repeated.

Seconds 74 to 90 fell up to 5 s behind. We infer that a budget is gathered again there, now among 32 holders; no probe ran in those seconds.

## What a denial costs

These are estimates from profiles of four nodes on 12 cores, at 65,000 claims and about 110,000 attempts a second.

| | µs |
|---|--:|
| An attempt on a node's I/O thread, mostly for its two packets | 14 |
| The same in the generator | 20 |
| A claim on all decision threads | about 20 |
| ...of which on home's leader | 2 to 3 |

The workload has so many connections that each attempt has packets of its own. So a denial's floor is about 34 µs and a logged record, and **to refuse a call and take it again costs more than to decide it**.
Home's thread alone would allow over 300,000 claims a second. We therefore did not change the protocol: denying on another claim's evidence could save a fifth at most, and nothing in the run's last phase, where nearly all claims are granted.

## Why the backlog lasted

A node started at most 256 calls a turn where claims were pending, but applied all that other leaders sent it. A node that lost some of its core therefore had longer turns, and took the whole loss out of its own calls.
In such seconds it made 40 to 70 turns in place of 250. It spent 38% of its thread on followers' entries, for which nobody waits, and 4% on starting calls. The calls that it refused came back, and their packets took more of the machine.

**Followers now give way** (`ApplyLag`). While turns are full, a busy range's follower acknowledges as before, but may stay 128 entries or 1 MB behind in applying. Afterwards it makes up one entry a turn.
That absorbs a slow moment, and adds no capacity for a lasting overload. The price is that a successor has up to that much to apply before it serves.

`long-holds --scale 2 --nodes 8` ran once each way on one 32-core VM, from one build with probes and a switch. Both audits were clean.

| | Without | With |
|---|--:|--:|
| Calls without an answer | 30,682 | 0 |
| The worst second from the split to the period's end, ms | Undecided | 101 |
| The worst second of all, ms | Undecided | 2,605 |
| The p99 of the whole run, ms | 12,780 | 185 |
| Time that the VM's CPUs waited for their host, s | 79 | 5 |

**The last row favours the change, so this pair does not show how much it gains.** It needs repeating.

Two scans that grew with the backlog now run only when they can find something: that of the waiting commits, and that for late verdicts. With the rest of a tick they took a tenth of a starved thread. Their gain was not measured by itself.

| Wrong guess | Trial, one run each on 12 shared cores, with a burst of four times the rate for a second |
|---|---|
| The windows are too wide, since late claims do not count as strain (`experiments/late-claims-strain.patch`, and a cut of the windows at each strain) | Verdicts took 60 to 80 ms in place of up to 230, but the backlog lasted about 7 s in place of 3 to 4 |
| Attempts wait too long in the client to be answered in time | With 15 ms in place of 50, the backlog lasted 3 s, and the nodes refused more |
| A slow node runs code that the compiler threw away | Under a tenth of its samples were outside optimized code, as on the others |

## What is still slow

The goal of 300 ms is still missed in the run above. Seconds 11 to 14 took 0.5 to 2.6 s, before the split, and second 84 took 446 ms. Neither was traced.
A split still holds back all of its range's new claims until the pending ones are judged.
