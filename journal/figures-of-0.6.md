# Figures of 0.6.0

These stood in the manual until 0.8.0, and were not measured again in this form. They are from builds made shortly before 0.6.0, with default settings. [Today's page](../docs/performance.md) has only figures of today's release.
A cell with several figures gives one for each run, and no audit found a broken promise. One run [counted answers that we could not explain](records-at-size.md), and four more did not.

## On 24 servers

These ran once each, at `d5280f8f`, on servers of four cores with TLS.

| Case | Result |
|---|---|
| A scarce budget with long holds is split 48 ways (`long-holds.json`) | The worst second's p99 was 114 ms. |
| A split workspace is read 20,000 times a second (`polled-hot.json`) | The reads' p99 was 58 ms. |
| A workspace appears with 300,000 requests a second (`sudden-workspace.json`) | Its p99 was under 100 ms after 8 s. |
| Callers resend through a stall (`retry-storm.json`) | The backlog was gone 4.1 s after it. |
| All nodes are killed and started at once | The backlog was gone after 19 s, and 18,677 calls got no final answer. |

## A split on one machine

`./tallyhall bench workloads/hot-split.json --nodes 8` makes the same split on one 32-core EPYC VM. Commit `85d1b5ea` ran in turn with 0.5.0. The host was quiet only for the third pair.

| The hot workspace | 0.6.0 | 0.5.0 |
|---|--:|--:|
| **Its worst second's p99, ms** | **25, 38, 24** | 49, 50, 87 |
| Its median, ms | 5.1, 7.3, 4.7 | 6.5, 5.6, 4.2 |
| CPU for a decision, µs | 111, 120, 119 | 115, 113, 113 |
| The worst second in `last-drop.json`, ms | 26 | 178 |
| The same in `retry-storm.json`, which includes a stall | 4,260 | 3,949 |

## What features cost

These ran on that VM at `85d1b5ea`. [The journal](wake-ups.md#the-final-runs) has the commands.

| | Three runs | For comparison |
|---|--:|---|
| CPU for a plain charge, µs | 14.5, 13.6, 13.9 | 14.3, 13.5, 14.3 in 0.5.0 |
| CPU in that split, with line items and a reader, µs | 124, 131, 122 | The table above |
| That reader's greatest lag, s | 1.8, 2.0, 1.8 | |
| Thousands of rows a second, when it read them again | 604, 561, 636 | |
| CPU for a call of `/v1/gate`, µs | 281, 275, 280 | 278, 277, 277 for an HTTP charge |
| The same in Envoy's protocol | 200, 196, 199 | |

## The clients

`clients/bench/charge.*` ran one caller against three new nodes on a 32-core EPYC VM, at `a3ab18ac`. Each run follows a warm-up of 2 s.

| The client's CPU for a lone call, µs | Over 5 s |
|---|--:|
| Node.js 20 | 773, 838, 853 |
| Python 3.11, blocking | 585, 608, 523 |
| Python 3.11, async | 519, 466, 462 |

Node.js is still compiling in so short a run, and [takes less](lone-calls.md#on-a-machine-of-its-own-a-miss) in a longer one.

## Small machines

On 250 machines of one core, 750 nodes ran `small-machines.json --scale 0.294` once, at `f7f92969`. Half of the machines were ready after 114 s, and the last after 179.
Everything was decided through a split and a power cut on 13 machines, which `status` showed after 8 s. With a zone cut off later, 4,287 calls got no final answer. The audit of 4 million keys was complete.

In the simulation (`LargeClusterTest -Dnodes=3000`), 3,000 nodes form a cluster in 56 s, and `status` shows a power cut on 150 of them after 8 s.

## Hard cases on one machine

Each ran once on a quiet 32-core VM, with `--tls --jvm-option=-XX:ActiveProcessorCount=4`. The build was made shortly before `d5280f8f`, and had probes in it.

| Case | Result |
|---|---|
| A scarce budget is split at 80,000 requests a second (`long-holds.json --scale 2 --nodes 8`) | The p99 was 101 ms in the split's worst second, and 2,605 ms in the run's. |
| One of 12 nodes freezes under a scarce budget (`variants/scarce-hiccup.json`) | The worst second's p99 was 295 ms, and two calls got no answer. |
| All four nodes are killed and started at once (`variants/restart-all.json`, cut to 32 s) | The first decision came after 2.0 s, and the backlog was gone after 4.9 s. |

On nearly full machines, a split workspace whose budget is scarce can [fall seconds behind](claim-overload.md#what-is-still-slow).

## A scarce budget over slow links

This ran on one 32-core VM, shortly before `06d47917`, with `--tls --jvm-option=-XX:ActiveProcessorCount=4`.
`variants/scarce-far.json` sends 20,000 requests a second to a workspace on 40 ranges, whose budget is wholly held while holds expire. `--set 'events.*.delay_ms=N'` gives half the round trip.

| Round trip | p50, ms | p99, ms |
|---|--:|--:|
| 30 ms | 126, 125, 125 | 154, 145, 144 |
| 60 ms | 232, 231, 230 | 264, 256, 251 |
| 200 ms, with `--set 'groups.*.client.timeout_ms=2000'` | 737, 733, 733 | 1,384, 774, 823 |

## Limits for each user

`variants/hot-split-subjects.json` adds two limits for each of 5 million subjects to the [split on one machine](#a-split-on-one-machine). Each row is one run.

| At 80,000 requests a second | CPU for a decision | p99 of the worst second |
|---|---|---|
| With keys that the clients make, at `85d1b5ea` | 127 µs | 397 ms, at the split |
| With any keys, for 40 s, shortly before `21edec26` | 126 µs | Overloaded: 4,204 calls got no final answer |

A subject with two limits takes about 95 bytes of heap. One workspace may fill [only a share of the heap](../docs/sizing.md#the-heap), so allow about 1 GiB for each million subjects of your largest workspace on a node.
One node with a heap of 22 GiB held 20 million.

## Stored keys

These are the scenarios of `bench/size/run` at `8d0509dc`, on one 32-core AMD EPYC VM with one disk, four cores for each node, and no TLS. The last five rows are from shortly before `cd341124`.
The [journal](records-at-size.md) has each command.

| Under load | Result |
|---|--:|
| CPU for a decision beside 35 days of keys, over an empty store's | 1.37, 1.36, 1.40 |
| Memory for each stored key, bytes | 1.56 |
| The worst second's p99 while 324 million keys expire, ms | 8.7, 12.0, 13.5 |
| A split of 170 million keys is led by all six nodes after, s | 6.3, 5.2, 5.1 |
| Keys that fit after doubling a full cluster, over those before | 1.94, 1.88, 1.96 |
| Rebuilding a node of 200 million keys, MB/s | 345, 339 |
| The p99 meanwhile, over the usual | 2.6, 2.1 |
| A backup of 170 million keys, MB/s | 348, 359 |
| Their restore into three idle nodes, million keys a second | 6.0 |
| Into six | 8.0 |

A backup raised the p99 about as much as a rebuild. The restores wrote 440 and 590 MB/s. The disk alone wrote one gigabyte at 1,800 to 2,500 MB/s, and was not timed on more.
Resends of old keys, at a rate beyond what the disk can read, [slow new keys](one-backlog.md) by up to 30 ms.

## Many workspaces

With `bench/sign-ups` on 32 cores, at `85f19267`, the first charges of 100,000 new workspaces on a default plan took 4.2 to 4.7 s in three runs. Exporting their 300,000 rows took 7.9 to 9.4 s.
At `d9b288e3`, each of those workspaces with three limits took 2,595 bytes of heap, and counted 3,513 against the state budget.
