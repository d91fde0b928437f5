# The figures of 0.1.0 and 0.2.0

This was the performance page until 0.3.0. [Today's page](../docs/performance.md) has only what has been measured again.

Waits run from intended start to final decision, so they include retries and the generator's own lag. A cell with
several figures gives one for each run. No audit found a violation or a wrong denial, and nothing was left undecided unless a
row says so. [Bench](../bench/README.md) explains the commands, and [Sizing](../docs/sizing.md) covers disk and memory.

| Hardware | What it is |
|---|---|
| One machine | A 32-core AMD EPYC VM with one disk, shared by the nodes and the generator, under `taskset -c 0-30`. Its speed varies by up to a third with its host's load. |
| Separate machines | VMs with 4 GiB a core in three zones, with TLS and round trips of 1 to 3 ms. Their packets pass through tunnels, which cost about as much CPU as the node. They run as in [Many machines](../bench/README.md#many-machines). |

`bench FILE` stands for `./tallyhall bench workloads/FILE`. † marks figures from a driver script that the given command has replaced.
The figures for 12 servers are from 0.2.0. Most others were taken on 0.1.0, and have not been repeated.

## One hot workspace

One limit gets 80,000 requests a second, beside 2,000 neighbours that share 20,000.

### A split under resends

`bench hot-split.json --rehearse 10` takes the limit from 1 range to 32.

| Hardware and options | p99, ms | Worst second's p99, ms | Neighbours' worst second, ms | CPU a decision, µs |
|---|--:|--:|--:|--:|
| One machine, `--nodes 8 --duration 33` | | 56, 110, 152 | | |
| ...with 100 million keys of history, `variants/hot-split-history.json` | | 26.9, 35.1 | | |
| ...with 800,000 open holds, `variants/hot-split-holds.json --duration 45` | | 29.8, 27.8 | | |
| 12 servers of 4 cores | 614, 967 | **1,491; 3,047** | 444, 322 | 120, 116 |
| ...with `--protocol http_batch` | 291 | **1,253** | 249 | 138 |

On such a server the unsplit range keeps its I/O thread and its decision thread each about 60% busy. Seconds without a
disturbance have a p99 of 35 to 100 ms, before the split and after it.

### A retry storm

In `bench retry-storm.json --rehearse 10` the range stalls for 3 s, and its callers ignore hints and retry on one beat.

| Hardware and options | Drained after the stall, s | Further attempts for each refused request | Neighbours' worst second, ms |
|---|--:|--:|--:|
| One machine, `--nodes 8 --duration 32` | 3.6, 2.5, 4.4 | 6.2, 5.4, 6.1 | 12.7, 9.6, 13.8 |
| One machine, six nodes of [one core each](../bench/README.md#recipes), at two thirds of their capacity † | 23.6 | | 92 |
| 12 servers of 4 cores, which were overloaded before the stall too | **14**, until p99 was back to its usual | | 528 |

### The last of a budget

In `bench last-drop.json --rehearse 10` a limit over 32 ranges runs out. The rows for one machine are single runs. With its CPU
starved, a smaller run [left 468 undecided](claims.md#measurements).

| Hardware and options | Unspent, of 4.7 billion | p99, ms | Worst second's p99, ms |
|---|--:|--:|--:|
| One machine, `--nodes 8 --duration 30` | | 53 | 74 |
| ...confined to 16 cores | | 1,204 | **2,007** |
| ...`long-holds.json --duration 56` on all 32 | | 123 | 406 |
| 12 servers of 4 cores, one run | 63,787 | 87 | 289 |

## Peak rates

| Command | Hardware | Decisions a second | p99, ms | CPU a decision, µs |
|---|---|--:|--:|--:|
| `bench peer-hot.json --scale 0.6 --rehearse 6 --duration 18` | One machine | 600,000 | 7.9, 7.3, 4.9 | 10.9, 10.7, 9.5 |
| ...with `--scale 1` | One machine | 973,000; 1,010,000; 1,022,000, with **521,737; 857; 6,954 undecided** | 8,913; 148; 2,458 | 8.7, 8.3, 8.4 |
| `bench peer-fleet.json --scale 0.5 --rehearse 6 --duration 18` | One machine | 500,000 | 9.2, 9.7, 7.5 | 12.4, 12.2, 12.2 |
| `bench peer-hot.json --share-connections`, raised in steps | 17 servers of 4 cores | 1,000,000 | By second 17 to 35; 19 to 81 | 16, 11 |
| ...the highest step | 17 servers of 4 cores | 1,600,000 | By second 31 to 76 | |

A rise to 1,000,000 a second within 12 s outran the limit's spreading, and had a p99 of 1.6 to 3.6 s for 8 s.

`bench variants/overload.json --nodes 3 --threads 12 --allow-undecided` offers 1,700,000 a second to one range on one machine.
It decided 71 to 93% of its peak of 270,000, and the neighbours' p99 stayed within 15 ms.

[`bench variants/scaling.json`](../bench/README.md#recipes) † splits one limit over nodes that share the cores of one machine, three to a core:

| Nodes | 3 | 6 | 12 | 24 |
|---|--:|--:|--:|--:|
| Decisions a second | 217,000 | 385,000 | 629,000 | 1,116,000 |

## One range, and plain charges

Three nodes on one machine, with all 32 cores: `bench FILE --scale F --rehearse 5`, timed for 6 s after a warm-up of 10 s for `one-range.json` and 4 s for the others.

| File and scale | Decisions a second | p99, ms | CPU a decision on all nodes, µs |
|---|--:|--:|--:|
| `one-range.json`, 0.3 | 150,000 | 15.2, 10.2, 10.6 | 20.7, 20.7, 19.1 |
| `peer-hot.json`, 0.6 | 600,000 | 16.1 | 10.9 |
| `peer-hot.json`, 1.2 | 1,094,000 | Overloaded; 142 undecided | 7.8 |
| `peer-fleet.json`, 0.5 | 500,000 | 15.0 | 13.9 |
| `peer-fleet.json`, 1 | 826,000 | Overloaded | 10.0 |

## Against Valkey and PostgreSQL

One round on one machine. [Yardstick](../bench/README.md#yardstick) says how each system is set up and measured.

```sh
./tallyhall yardstick --loads hot --seconds 4 --connections 2,8 --probes 3 --first-rate 300000
```

| System | Peak, a second | Its p99, ms | Held at a p99 of 10 ms | Least CPU a decision, µs |
|---|--:|--:|--:|--:|
| Valkey | 458,000 | 112 | 76,000 | 3.8 |
| PostgreSQL | 579,000 | 45 | 97,000 | 12.5 |
| Tallyhall | 1,124,000 | Requests undecided | 654,000 | 7.0 |

With `--loads fleet`, not in turn with Tallyhall, Valkey peaked at 300,000; 165,000; 293,000 and PostgreSQL at 408,000; 300,000; 454,000.

## Each kind of call †

Three nodes on one machine: `bench variants/one-limit.json --rehearse 6`, with the options of the [recipe](../bench/README.md#recipes) of that name.

| Recipe | Calls a second | p99, ms | CPU a call on all nodes, µs |
|---|--:|--:|--:|
| Callers: 4, 64 and 1,000 | 100,000 | 2.7, 2.7, 3.2 | 31, 40, 47 |
| Reservations, each with its commit | 100,000 | 3.4 | 48 |
| Replays | 100,000 | 2.4 | 56 |
| Checks | 100,000 | 2.0 | 26 |
| Usage reads | 5,000 | 4.3 | 348 |
| New limits over HTTP | 18,800 | 5.5 | 322 |
| Single HTTP calls | 144,000; 147,000; 140,000 | 3.3, 3.0, 3.4 | 54 to 57 |
| HTTP batches | 1,215,000; 1,155,000; 1,270,000 | 17, 18, 15 | 6.8 to 8.7 |
| One caller alone | | p50 0.61, 0.63, 0.53 | |

TLS and a token cost single HTTP calls 7% of their rate and 27% more CPU, batches 7% of their rate, and one caller 0.08 ms.
In `bench variants/midnight.json`, 40,000 periods end together, with a p99 of 3.3 ms in that second.

## The Python and TypeScript clients

`clients/bench/run 3`: one process charges one workspace on three new nodes, and checks every answer and the total. One machine, with no `taskset`.

| Client | Callers | Decisions a second | p99, ms | One caller alone: p50, ms |
|---|--:|--:|--:|--:|
| Node.js 20 | 2,000 | 46,000; 47,000; 60,000 | 80, 62, 53 | 2.9, 3.4, 2.4 |
| Async Python 3.11 | 1,000 | 23,000; 22,000; 23,000 | 76, 91, 73 | 1.9, 1.5, 2.2 |
| Blocking Python 3.11 | 200 | 4,100; 4,300; 3,700 | 98, 93, 107 | 2.2, 2.0, 2.4 |

## Many workspaces

One run each, with `--share-connections`. Load rose from a tenth over the first 20 s.

| Command | Hardware | Decisions a second | p99 by group, ms | Worst second's p99, ms | CPU a decision, µs |
|---|---|--:|--:|--:|--:|
| `bench fleet.json --scale 0.085` | 17 servers of 4 cores | 152,083 | 13 | 18 to 24 | 78 |
| `bench fleet.json --scale 0.17` | 17 servers of 4 cores | 304,202 | 34 to 49 | 53 to 99 | 45 |
| `bench crash-at-peak.json --scale 0.085`, with a real power cut | 17 servers of 4 cores | 152,031 | 13 | 524 to 778 | 72 |
| `bench crash-at-peak.json`, at 200 requests a second a server, before any fault | 600 nodes on 200 servers of 1 core | 36,000 | 60 in the median second | 1,800 | |

The 600 nodes ran with `-XX:-UseZGC -XX:+UseSerialGC -XX:TieredStopAtLevel=1` and `--warm-up-seconds 0`. They formed in 32 s, and the
directory's leader took at most 27% of a core. No larger cluster has run on this design of the directory.

| Fault among the 600 nodes | What callers saw | Three replicas again |
|---|---|--:|
| Power cut on 10 machines, during a split | p99 1.5 s, and a longest wait of 14 s | 40 s |
| A zone cut off for 30 s | **2,468 undecided**; p99 up to 8.7 s on healing | 18 s after healing |
| The directory's leader killed | p99 387 ms for two seconds | 33 s |

## Drills †

`bench drills/NAME.json`, once each, on one machine that was busy with other work.

| Drill | Result |
|---|---|
| `failover --library-resends` | The longest wait was 104, 110 and 108 ms after `kill -9`, and 1,073, 909 and 975 ms during a freeze. |
| `grow --scale 0.5` | 3 nodes grew to 12, and were within 8% of the mean load 23 s later. A lost node's replicas were rebuilt in 31 s. A wiped node, and one restored from an old copy, were each ready in 3 s. Five nodes drained in 4 s. |
| `split` | All 8 nodes led some of the 32 ranges in 3.4 s, and load was even in 7.8 s. |
| `hot` | Three workspaces that jumped to 20,000 requests a second were each led by three nodes 0.7 s after their load showed. |
| `idle` | 100 nodes were ready in 42 s. The median one then took 5.0% of a core and 198 MiB, and the largest 12% and 298 MiB. |

## Large clusters, simulated

`mvn test -pl core/cluster -am -Dtest=ScaleTest -Dnodes=3000` simulates the cluster logic alone, with
no clients and no cost of connections. There 3,000 nodes form in 76 s, most of it the applicants' own
delay. In five seconds under load the median node talks to 18 others and the busiest to 87, on 3% of a core.

Two more tests add real routers, and connections that cost a handshake and close after 60 s. Their
ranges hold nothing, and a node's core is never full.

| `-Dtest=... -Dnodes=2544` | Result |
|---|---|
| `LargeBootstrapTest -DhandshakeMillis=20` | Started in the same instant, 2,544 founders form in 63 s. 848 founders and 1,696 joiners take 91 s. |
| `FleetFaultsTest` | With 149 clients, 147 nodes lose power, another zone is cut off for 32 s, and the directory's leader is killed. Afterwards all 40,704 workspaces are reachable, whether the directory answers or not. Ranges that lacked a majority during the partition leave 3 to 5% of calls undecided. A replica of the directory has at most 290 sockets, and serves 390 to 830 calls a second, or 1,300 in the 5 s when load sets in. |
