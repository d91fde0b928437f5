# Who wakes whom

## The problem

In turn with 0.5.0, `hot-split.json --nodes 8` took 9% more CPU a decision, and its median was a third higher. On a large server, a light load took three times the CPU.

The host had been busier for 0.6.0 in each pair. In our first pair it was busier for 0.5.0, and the order changed: 114 µs and 4.5 ms for 0.6.0, against 117 and 5.7.
So the host explains part of that gap. But both releases spent nearly half their CPU on I/O threads, which woke 69,000 to 101,000 times a second for about 150,000 calls.

Each turn's answers woke every I/O thread, and one that then found nothing to read slept until a packet woke it again.
In a profile at a fifth of the load, sleeping and polling were 41% of the I/O threads, and waking them was 7% of the decision thread.

## The options

Separate runs could not show a tenth, so one cluster changed its rule every 4 s (`experiments/wake-ups.patch`). It ran on a 32-core VM, after the split. Each figure is one such stretch.

| First cluster | All nodes, % of a core | Median, ms |
|---|--:|--:|
| As before | 1,322 | 4.0 |
| Every packet wakes its thread | 1,282 | 3.8 |
| No longer beat for many peers | 1,384; 1,289 | 4.1; 3.8 |
| Rounds of 0.6 ms, which no answer cuts short | 1,073 | 4.0 |
| The same, of 1 ms | 976 | 4.3 |
| The worker always syncs; the decision thread does | 1,349; 1,212 | 3.8; 3.9 |

| Second cluster, on a busier host | | |
|---|--:|--:|
| As before | 1,262; 1,331 | 4.5; 4.7 |
| Rounds of 0.6 ms | 1,219; 1,121 | 5.0; 4.4 |
| **Rounds of 0.8 ms** | 1,217; 1,056 | 5.0; 4.3 |
| ...and the decision thread always syncs | 1,097; 998 | 4.4; 4.7 |

An answer now wakes a thread only if its next round is over 0.8 ms away. That also shortens the turns, so the decision thread more often has room to [make the sync](direct-log.md).
We did not move connections to fewer threads, since each thread owns its callers' admission and flow control.

The last row suggests another 5 to 10% from wider bounds for the direct sync (`experiments/longer-direct-log.patch`). It was not tried on the hot leader, whose tail it may harm, so the bounds stay.

## A light load on lanes is still dear

Three nodes on that VM got 20,000 charges a second. Their logs shared its one disk.

| | CPU a decision, µs | Median, ms |
|---|--:|--:|
| **Three lanes** | 356 to 367 | 1.7 to 1.8 |
| ...on a short beat | 303 | 1.9 |
| ...and a lane sleeps through its sync, for up to 0.35 ms | 271; 261 | 2.3; 2.1 |
| ...for up to 0.6 ms | 244; 248 | 2.4; 2.2 |
| ...and each lane syncs itself | 218 | 2.5 |
| ...on a beat of 0.5 ms too | 189 | 2.5 |
| One lane | 163 | 1.55 |

Each lane takes turns as fast as its syncs end, so its cost hardly depends on its calls. Every rule only trades waits for CPU, and that CPU is spent only while half the machine is idle. We kept the short waits.
The cure is to keep a light load in one lane, and to spread it when that fills. That was [built later](packed-lanes.md).

## The final runs

[The page of 0.6.0](figures-of-0.6.md) has the figures of `85d1b5ea`. Each large run's untimed set-up overlapped the last one's wait for abandoned holds.

**The regression is smaller, and not gone.** The host took 296, 177 and 7 core-seconds from 0.5.0's runs, and 119, 248 and 4 from the new build's. In the quiet pair, the new build took 5% more CPU, and its median was 12% higher.
Its 119 µs are also no less than the 114 of a shorter run before the change, on another VM. So only the switches within one cluster show the gain of the rounds.
The worst second met its goal of 25 ms in two runs of three. `f91530ff` ran once, and took 165 µs with a worst second of 791 ms.

| One pair each, 0.6.0 against 0.5.0 | CPU, µs | The hot workspace's p99, ms | The others' worst second, ms |
|---|--:|--:|--:|
| `retry-storm.json` | 76; 78 | 3,703; 3,097 | 91; 35 |
| `last-drop.json` | 124; 115 | 18; 59 | 14; 73 |

The plain charge and the gateways ran on three sets of ten cores at once. Each set ran the three variants in turn, so all met the same host.
The plain charge had a fixed beat and two I/O threads, so that only its code differed. `62d9cf90`, the last commit before the features, took 14.5, 14.4 and 14.0 µs.
The new build's mean is 2% below that and equals 0.5.0's, but one build's runs differ by up to 7%.

```sh
# A plain charge
./tallyhall bench workloads/peer-fleet.json --nodes 3 --scale 0.15 --rehearse 8 --warmup 15 --duration 40 --set groups.fleet.client.callers=27 \
  --node-option=--warm-up-seconds=0 --node-option=--turn-micros=2000 --node-option=--io-threads=2
# A light load
./tallyhall bench workloads/peer-fleet.json --nodes 3 --scale 0.02 --warmup 12 --duration 17 --set groups.fleet.client.callers=16 \
  --set groups.fleet.count=100 --threads 2 --node-option=--warm-up-seconds=0
# Line items
./tallyhall bench workloads/hot-split.json --nodes 8 --set groups.quillbyte.labels=8 --set groups.neighbours.labels=8
# Gateways, also with http and grpc
./tallyhall bench workloads/variants/one-limit.json --tls --scale 0.2 --duration 32 --warmup 20 --set groups.hot.client.callers=12 --protocol gate
# The peak
./tallyhall yardstick --systems tallyhall --connections 32 --probes 0 --seconds 4
```

## Not done

About 32 compiled methods are still thrown away on three nodes in the 3 s after a split, `TurnScheduler.readClocks` among them. Neither that, nor ZGC's proactive collections, nor the heartbeats after a change of settings were changed or timed.
