# Figures of 0.3.0

These stood in the manual for that release.

All figures are from the code of 0.3.0, with default settings. Waits run from intended start to final decision, so they include retries and the generator's own lag.
A cell with several figures gives one for each run. Every audit was clean, and nothing was left undecided unless a row says so.
[Bench](../bench/README.md) explains the commands, and [Sizing](../docs/sizing.md) covers disk and memory.

| Hardware | What it is |
|---|---|
| One machine | A 32-core AMD EPYC VM with one disk, shared by the nodes and the generator. Its speed varies with its host's load. |
| Separate machines | AMD EPYC VMs in three zones, with TLS, round trips of 2 ms or more, and eight generators of 8 cores. Their speeds differ up to twofold, and their packets pass through tunnels that cost as much CPU as the node. They run as in [Many machines](../bench/README.md#many-machines). |

`bench FILE` stands for `./tallyhall bench workloads/FILE`.

## A split under resends

In `bench hot-split.json --rehearse 10`, one limit gets 80,000 requests a second and goes from 1 range to 32, beside 2,000 neighbours that share 20,000.

| Hardware and options | p50, ms | p99, ms | Worst second's p99, ms | Neighbours' worst second, ms | CPU a decision, µs |
|---|--:|--:|--:|--:|--:|
| 12 servers of 4 cores | 16, 16, 15 | 84, 69, 53 | **328, 257, 135** | 66, 106, 86 | 93, 88, 90 |
| ...with `--scale 1.5` | 24 | 192 | **1,614** | 106 | 67 |
| 8 servers of 8 cores | 13, 23, 13 | 37, 69, 30 | **82, 199, 92** | 71, 106, 34 | 92, 90, 89 |
| One machine, `--nodes 8` | 4.5, 5.1, 4.4 | 10, 12, 9 | **47, 54, 33** | 13, 15, 14 | 109, 108, 100 |
| ...another such machine, where the generator lagged by 13 ms | 6.8 | 47 | **152** | 96 | 108 |
| ...with `--tls --jvm-option=-XX:ActiveProcessorCount=4` | 13, 13, 12 | 26, 26, 25 | **66, 57, 59** | 29, 29, 26 | 68, 68, 62 |

On the small servers the worst second is the split's own, or one of the next five, in which replicas are copied. Most other seconds have a p99 of 25 to 65 ms.

## A storm, and the last of a budget

One run each on one machine, with `--nodes 8 --rehearse 10`.

| Command | What happens | Result | Neighbours' worst second, ms |
|---|---|---|--:|
| `bench retry-storm.json --duration 36` | The hot range stalls for 3 s, and its callers ignore hints and retry on one beat | Drained 4.2 s after the stall, with no second wave | 49 |
| `bench last-drop.json --duration 30` | A limit over 32 ranges runs out | p99 47 ms, and 171 ms in the worst second | 85 |

## Many workspaces

`bench fleet.json --scale 0.06 --rehearse 10 --duration 30` offers 120,000 requests a second. In one run on 12 servers of 4 cores, the groups had a p50 of 9 to 10 ms,
a p99 of 21 to 24 ms and worst seconds of 37 to 50 ms, at 83 µs of CPU a decision.

## Rates

One run each, on three nodes of one machine.

| Command | Traffic | Decisions a second | p99, ms | CPU a decision on all nodes, µs |
|---|---|--:|--:|--:|
| `bench peer-hot.json --scale 0.6 --rehearse 6 --duration 18` | Charges on one limit | 600,000 | 7.0 | 9.5 |
| `bench peer-fleet.json --scale 0.5 --rehearse 6 --duration 18` | Charges on 40,000 limits | 500,000 | 6.7 | 10.8 |
| `bench one-range.json --scale 0.5 --rehearse 5` | Charges, holds and resends on one unsplit range | 250,000 | 12.2 | 12.3 |
| `bench variants/one-limit.json --rehearse 6`, with the [recipe](../bench/README.md#recipes) for single HTTP calls | 256 at once | 91,000 | 4.9 | 78 |
| ...for HTTP batches | 12,000 at once | 1,053,000 | 18.4 | 10.4 |
| ...for one caller alone | p50 0.9 ms | 1,064 | 1.8 | 1,554 |

## The Python and TypeScript clients

`clients/bench/run 3`: one process charges one workspace on three new nodes, and checks every answer and the total. One run on one machine.

| Client | Callers | Decisions a second | p99, ms | One caller alone: p50, ms |
|---|--:|--:|--:|--:|
| Node.js 20 | 2,000 | 58,000 | 53 | 2.3 |
| Async Python 3.11 | 1,000 | 34,000 | 59 | 1.2 |
| Blocking Python 3.11 | 200 | 2,900 | 130 | 1.8 |

## Not measured on this release

Clusters of more than 12 servers, the [drills](../bench/README.md#drills)' times, and the [comparison with Valkey and PostgreSQL](../bench/README.md#yardstick).
The [journal](figures-before-0.3.md) has earlier releases' figures for them.
