# The first goals, and what was measured against them

These runs are from the code of release 0.1.0 or just before it. The `bench/speed` and `bench/http-load` scripts that some
used are in commit `653d5a8`. Current figures are in [docs/performance.md](../docs/performance.md).

The nodes and the load generator shared one 32-core AMD EPYC VM and one disk. Every command ran under `taskset -c 0-30`, since core 31
takes the disk's interrupts ([operations](../docs/operations.md)). Waits run from intended start to final decision, retries included, and so
include the generator's own lag. Every `bench` run had no violation and no wrong denial, and left nothing undecided unless it says so.

The VM's speed varies by the hour with its host's other tenants: the same `hot-split.json` has cost from 96 to 140 µs of CPU a decision.
Most figures here are from its slow hours. Those marked † are from builds before commit `44a35d0`, and mostly from its fast hours.

## A split under resends

`./tallyhall bench workloads/hot-split.json --nodes 8 --rehearse 10`: one limit at 80,000 requests a second goes from 1 range to 32.

| | Three runs | Goal |
|---|--:|--:|
| p50, ms | 3.7, 3.6, 3.9 | |
| p99, ms | 10.4, 9.0, 11.3 | |
| p99 in the split's second, ms | 13.6, 11.6, 10.0 | 10: **missed** |
| p99 in the worst second, ms | 22.3, 21.8, 17.3 | 10: **missed** |
| Seconds above 10 ms, of 50 | 10, 10, 19 | 0 |
| Neighbours' worst second, ms | 10.9, 11.3, 11.6 | 10: **missed** |
| All 8 nodes lead some of it after, s | 4, 5, 4 | 10 |
| CPU for a decision on all nodes, µs | 134, 127, 132 | |

The worst second comes while some 55 replicas move and 200 callers connect to five more nodes. By then eight nodes and the generator nearly
fill the machine, and nearly every request is a packet of its own. On [separate machines](fleet-runs.md#one-hot-workspace) the limit is the one unsplit range instead.

| Variant, with the same options | The split's second, ms | The worst second, ms | Against the median run above; the goal is 1.5 times |
|---|--:|--:|--:|
| 20 times the history: `variants/hot-split-history.json`, the second run cut to 50 s | 16.3, 17.5 | 26.9, 35.1 | 1.2, 1.6: **missed** once |
| 800,000 open holds: `variants/hot-split-holds.json --duration 45` | 16.1, 11.1 | 29.8, 27.8 | 1.4, 1.3 |

## A retry storm

`./tallyhall bench workloads/retry-storm.json --nodes 8 --rehearse 10 --duration 32`: a range at 80,000 requests a second stalls for 3 s,
and its callers ignore hints and retry on one beat.

| | Three runs | Goal |
|---|--:|--:|
| Requests refused, thousands | 287, 267, 294 | |
| All decided after the stall's end, s | 3.6, 2.5, 4.4 | 3: **missed** twice |
| Each beat is smaller than the last | Yes, yes, yes | Yes |
| Further attempts for each refused request | 6.2, 5.4, 6.1 | |
| Neighbours' worst second, ms | 12.7, 9.6, 13.8 | 50 |

The callers wait 200 ms in every 500, and in that time the range's one thread decides about 45,000 of the backlog.

These ran three times on another VM of the same kind, cut to 20 s, with the stall at 6 s and holds of at most 6 s:

| Callers | p99 of the worst second, s | Further attempts for each refused request | Neighbours' worst second, ms |
|---|--:|--:|--:|
| The Java client (`--library-resends`); the goal is under 2 attempts | 4.8, 5.1, 4.2 | 0.60, 0.73, 0.54 | 13.8, 19.7, 11.6 |
| Back off, but time out after 20 ms (`variants/retry-storm-impatient.json`) | 4.5, 6.3, 5.1 | 2.4, 3.0, 2.7 | 12.8, 14.7, 11.7 |

`bench/speed/run capped-storm` † gives six nodes one core each, and offers two thirds of their capacity of 173,000 a second. In one run it drained 23.6 s after
the stall, with the neighbours' worst second at 92 ms. The goal of 12 s is **missed**: the stalled range can use only one of the six cores, which also pays for
every refusal. At 75,000 a second it drained in 7.3 s.

## The last drop

`./tallyhall bench workloads/last-drop.json --nodes 8 --rehearse 10`: a limit over 32 ranges runs out at 80,000 requests a second.

| | Three runs | Three runs † | Goal |
|---|--:|--:|--:|
| Wrong denials, of 2.31 million | 0 | 0 | 0 |
| `busy` answers, to 4.8 million requests | 0, 0, 164 | 0 | Under 0.1% |
| Unspent, of about 4.7 billion | 54,378; 36,850; 24,688 | 47,072; 41,457; 39,771 | Under 0.01% |
| p99, ms | 39, 31, 32 | 18, 20, 17 | |
| p99 in the worst second, ms | 73, 71, 209 | 27, 29, 23 | 20: **missed** |
| CPU for a decision, µs | 133 to 137 | 104 to 109 | |

While holds are still being freed, a denial waits for two censuses, each as slow as the slowest of 32 log writes, so a slower machine costs it
a dozen times over. The worst second is at or soon after the budget's end. On one range (`variants/last-drop-unsplit.json`, 30 s, once †) it was 5.2 ms, at 75 µs. For denials
that would have fitted, see the [journal](escrow.md#denials-that-would-have-fitted).

**With less CPU to spare, the budget's end collapses into retries.** Once censuses outlast the callers' 100 ms timeout, the backlog takes seconds to drain. Three runs of a 30-second cut, on a VM
whose host was busier, had worst seconds of 4.4 s, 14.9 s and more than the 15 s deadline; 0, 1,052 and 37,961 requests went undecided. Their audits were clean.

## Overload, midnight and a crash †

| Run | Result |
|---|---|
| `variants/overload.json --nodes 3 --threads 12 --allow-undecided`: one range, whose peak was about 270,000 a second | Offered 1,700,000, it decided 193,000 to 250,000 a second, or 71 to 93% of the peak. The goal of 90% is mostly **missed**; what the refusals take from the decision thread was not traced. The flood's excess goes undecided. Neighbours' p99 stayed within 15 ms. |
| `variants/midnight.json --nodes 3`, once | 40,000 periods end together: p99 3.3 ms in that second, and 4.1 ms overall. |
| `crash-at-peak.json --scale 0.2 --nodes 8`, once on 28 cores | The kill cost Quillbyte one second at 121 ms, and the next was at 25. The goal of two seconds above 50 ms is **not shown**: this load saturates the machine, and many other seconds were above 50, up to 410. On all 32 cores of a busier VM the worst seconds were 3.0 and 14.5 s, the latter with 23 undecided. See [fleet](fleet-runs.md#many-workspaces) for separate machines. |

## HTTP, and the cost of TLS

`bench/http-load/run CONNECTIONS BATCH SECONDS URL...` against three `dev` nodes, with `wrk`. Closed loop, three runs after one to warm up. The
rate is the growth of `used`; these runs are not otherwise audited. CPU is for one decision on all three nodes.

| Arguments | Decisions a second | Wait, ms | CPU, µs | Goal |
|---|--:|--:|--:|---|
| `256 1 8`: one request a call | 144,000; 147,000; 140,000 | p99 3.3, 3.0, 3.4 | 54 to 57 | 100,000 at 10 ms |
| `24 500 5`: batches | 1,215,000; 1,155,000; 1,270,000 | p99 17, 18, 15 | 6.8 to 8.7 | Twice the peers |
| `1 1 3`: one caller | | p50 0.61, 0.63, 0.53 | | p50 under 1 ms |

TLS and a token † cost single calls 7% of their rate and 27% more CPU, batches 7% of their rate, and one caller 0.08 ms.

## Other calls, and many callers

`bench/speed/run CASE`, on three nodes, with the Java client, at 100,000 a second unless a row says otherwise. One run each.

| Case | p99, ms | CPU for each on all nodes, µs |
|---|--:|--:|
| `callers`: charges from 4, 64 and 1,000 callers | 2.7, 2.7, 3.2 | 31, 40, 47 |
| `reserve`: a reservation with its commit; the goal is 2.2 times a charge's CPU | 3.4 | 48, or 1.46 times |
| `replays` of 2 million old keys | 2.4 | 56 |
| `checks` | 2.0 | 26 |
| `usage` of a 32-way limit, 5,000 a second | 4.3 | 348 |
| `limits`: 40,000 made at once, in 1.1 s | 399 | 70 |
| ...and over HTTP, 64 at a time, at 18,800 a second | 5.5 | 322 |

CPU goes to packets and wake-ups far more than to decisions, so callers that batch or share connections are several times cheaper.

`bench/speed/run scaling` † splits one limit over nodes that share cores three to one. The goal of 80% is **missed** from 12 nodes on, probably
because a node with more peers and connections has emptier frames.

| Nodes | 3 | 6 | 12 | 24 |
|---|--:|--:|--:|--:|
| Decisions a second | 217,000 | 385,000 | 629,000 | 1,116,000 |
| Of linear | 100% | 88% | 72% | 64% |

## Valkey, PostgreSQL and Tallyhall in turn

One round on a 32-core AMD EPYC VM that also ran the drivers. It has the best figures that either peer has shown.

```sh
taskset -c 0-30 ./tallyhall yardstick --loads hot --seconds 4 --connections 2,8 --probes 3 --first-rate 300000
```

| System | Peak, a second | Its p99, ms | Held at p99 <= 10 ms | CPU per decision at that rate, µs | Least CPU, µs |
|---|--:|--:|--:|--:|--:|
| Valkey | 458,000 | 112 | 76,000 | 12.0 | 3.8 |
| PostgreSQL | 579,000 | 45 | 97,000 | 22.9 | 12.5 |
| Tallyhall | 1,124,000 | Overloaded, with requests undecided | 654,000 | 10.5 | 7.0 |

## The peers alone

| Load | System | Peak, a second | Its p99, ms | Held at p99 <= 10 ms | Least CPU per decision, µs |
|---|---|---|---|---|---|
| hot | Valkey | 339,000; 313,000; 293,000 | 268; 129; 120 | none at 28,000 (10.1 ms); 26,000; 24,000 | 4.5; 5.1; 5.3 |
| hot | PostgreSQL | 430,000; 370,000; 378,000 | 332; 86; 71 | 36,000; none at 31,000 (10.5 ms); 32,000 | 15.4; 20.4; 16.3 |
| fleet | Valkey | 300,000; 165,000; 293,000 | 98; 201; 133 | 50,000; none at 14,000 (10.4 ms); 49,000 | 5.5; 7.8; 5.6 |
| fleet | PostgreSQL | 408,000; 300,000; 454,000 | 55; 70; 49 | 136,000; 25,000; 151,000 | 21.2; 18.3; 17.1 |

The cells give three rounds of 4-second runs, on a 32-core AMD EPYC VM that also ran the driver. Its host was busy during the second
round and perhaps the first. With three probes, a peer's true held rate may be up to twice the one shown.

```sh
./tallyhall yardstick --systems valkey --seconds 4 --connections 2,8 --probes 3
./tallyhall yardstick --systems postgres --seconds 4 --connections 1,8,24 --probes 3
```

## Tallyhall alone

Three runs at each rate, on a VM of the same kind in its slow hours, but not in turn with the peers. These rates were chosen, not searched for.

```sh
taskset -c 0-30 ./tallyhall bench workloads/peer-hot.json --scale 0.6 --rehearse 6 --duration 18
```

| Load | Offered, a second | Decided | p99, ms | CPU per decision, µs |
|---|--:|--:|--:|--:|
| hot | 600,000 | All | 7.9; 7.3; 4.9 | 10.9; 10.7; 9.5 |
| hot | 1,000,000 | 973,000; 1,010,000; 1,022,000 a second, with 521,737; 857 and 6,954 undecided | 8,913; 148; 2,458 | 8.7; 8.3; 8.4 |
| fleet | 500,000 | All | 9.2; 9.7; 7.5 | 12.4; 12.2; 12.2 |

## The goals against the peers

| Goal | Measured |
|---|---|
| At a p99 of 10 ms, five times the better peer's peak | **Missed**: 1.1 times on both loads. Against the best rate that a peer held at 10 ms, it is 6.8 times on `hot` and 3.3 on `fleet` |
| A third of the cheaper peer's CPU | **Missed**: about twice Valkey's least, and 0.6 to 0.7 of PostgreSQL's |
| [HTTP batches](#http-and-the-cost-of-tls) at twice the better peer's peak | Barely met: 2.0 to 2.2 times on one limit, not in turn, and with only the total checked |

The limit is that each of three nodes applies every decision on one thread. The files also begin at their full rate on one range, and near capacity the backlog
of those first seconds does not drain. The [journal](peers.md#where-we-stand-and-why) has runs with a ramp, and the `baseline` commit.

## A billion records in one store

`./tallyhall keybench day --keys 1000000000 --cold`

| | Measured | Target |
|---|---|---|
| Disk a record | 26.3 bytes | 28 |
| Memory a record | 2.23 bytes | 2.5 |
| Replay of an old key | p50 0.40 ms, p99 0.91 ms, max 7.7 ms | p99 5 ms |
| Opening the store | 5.2 s | |
| CPU for a new key, empty store | 0.44 to 0.47 µs, 0.2 of it on the decision thread | |
| CPU for a new key, full store | 1.2 to 1.7 µs, 0.55 to 0.9 of it on the decision thread | 1.5 times empty: **missed**, at 2.5 to 3.6 |
