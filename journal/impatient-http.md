# Cures for impatient HTTP callers, none of which shipped

## The problem

On nearly full servers, HTTP callers with a timeout of 100 ms [turned a short delay into a lasting overload](http-at-scale.md). Once a trip takes longer than the timeout, no reserve or commit is heard. Each comes back, and keeps the trip long.
The Java client had been cured by [kept answers and polls](polls-of-replicas.md), so we set out to give those to HTTP callers. **That cured the model, and did not help on real processes.** A small rule in the clients did help there, but did great harm behind a slow disk.
So the product stayed unchanged, until [a later cure](retry-storm.md).

## Why the trip stays long

A workspace may have four batches unanswered. Under strain each holds the calls of the last quarter of a timeout, and older ones end `busy` unsent. So a client sends one timeout's worth of its calls in each round trip.
If callers offer *k* times what the nodes can do, the trip therefore settles at *k* timeouts. Any overload at all makes every answer late.

With one batch in a round trip, it settles at *k* quarters of a timeout. Answers then stay in time until callers offer three or four times the capacity. This is reasoned, and we did not trace it.

## The clients' rule

While a client's mean round trip is over three quarters of a timeout under 1 s, a batch waits for a round trip behind an unanswered one, and for half a second at most. It does not wait in three cases:

- **It is full,** as before.
- **The batch ahead is a lone call.** A light caller adds little load, and would only be told `busy` more often.
- **It has a workspace that awaits no answer.** Otherwise a stalled workspace would hold up the client's others.

The rule only delays sending. It keeps no answer, and changes nothing in a node, so no promise depends on it. `experiments/overload/one-batch-a-trip.patch` has it for both clients and `bench`, with tests.

## In the model

These are **modelled**, in `OverloadTest`'s case of slow commits: a load of 4,000 a second, a capacity of 5,000, and commits of 160 ms for 2 s. Cells give the undecided calls at that time after the trouble. A calm node has 64.

| Callers | 1 s | 2 s | 3 s | 5 s |
|---|--:|--:|--:|--:|
| HTTP; the node keeps every answer that took over 40 ms, and polls | 10,180 | 14,180 | 18,180 | 26,180 |
| HTTP; the caller tells its timeout, and the node's attempts are those of a Java caller | 2,130 | 1,116 | 88 | 64 |
| Java's `send` | 3,037 | 2,196 | 1,191 | 64 |

With kept answers alone nothing is heard at all. We infer that the resends of commits take the whole capacity, since they go first and their answers cannot be kept.
The second row differs from the [earlier trial](http-at-scale.md#wrong-guesses-and-what-lost) of that header: a call's line is written only when its attempt ends, so the client's four batches still hold it back.

The model's HTTP callers send each try at once, and have no batches. So it cannot show the clients' rule.

## On real processes

Three nodes shared two cores, with only the first compiler, and 48 callers had two more. The leader was frozen for 0.4 s in second 10 of 20, and a call had 10 s in all.

```sh
taskset -c 0,1 ./tallyhall bench experiments/overload/impatient-http.json --tls --threads 2 --allow-undecided \
  --launcher 'taskset -c 2,3' --jvm-option=-Xmx1g --jvm-option=-XX:TieredStopAtLevel=1 \
  --jvm-option=-XX:ActiveProcessorCount=1 --node-option=--io-threads=2 --node-option=--warm-up-seconds=0
```

Eight such clusters ran side by side on an otherwise empty VM of 32 cores, so a column shares its host's mood. Columns cannot be compared. `experiments/overload/http-rivals.patch` has every variant behind a system property.
Cells give the undecided charges and reserves, of about 16 times the rate. No audit that ended found a violation.

| First series, by rate | 4,000 | 10,000 | 13,000 | 16,000 | 20,000 |
|---|--:|--:|--:|--:|--:|
| The host kept the VM's cores waiting, s | 31 | 375 | 5 | 169 | 158 |
| Before | 0 | 63,845 | 454 | 19,850 | 51,212 |
| The node keeps slow answers, and polls | 0 | 71,217 | 8,729 | 37,509 | 26,484 |
| The caller tells its timeout | 4,417 | Cut off | 24,256 | 46,476 | 64,484 |
| ...and late refusals are held for 0.5 s | 0 | 61,116 | 15,079 | 23,229 | 46,658 |
| A window of calls in the client, down to 4 | 0 | 80,877 | 0 | 76,707 | 53,761 |
| The same, growing a quarter as fast | 0 | 90,861 | 0 | 89,154 | 131,493 |

At 7,000 the host took 481 s, every variant collapsed, and seven of the eight were cut off at 75 s. Telling the timeout beside either window was worse than that window at 13,000, and no cure elsewhere.

| Second series, by rate | 13,000 | 13,000 | 11,000 | 15,000 | 13,000 | 19,000 |
|---|--:|--:|--:|--:|--:|--:|
| The host kept the VM's cores waiting, s | 38 | 1 | 13 | 5 | 38 | 1 |
| Before | 40,724 | 0 | 7,193 | 8,488 | 20,599 | 16,122 |
| Before, on other cores | 44,484 | 12,885 | 0 | 3,525 | 15,390 | 23,792 |
| **One batch in a round trip** | 24,600 | 0 | 0 | 0 | 0 | 0 |
| The client keeps late answers to charges | 36,035 | 161 | 0 | 3,610 | 9,106 | 8,722 |
| A batch that takes 75 ms costs its workspace one of the four | 11,762 | 0 | 0 | 0 | 457 | 4,715 |
| ...and the client keeps those answers | 10,976 | 0 | 0 | 0 | 0 | 0 |
| ...at 50 ms, with nothing kept | 50,217 | 0 | 0 | 0 | 10,321 | 0 |
| A window of calls, down to 16, that sends only when half is free | 34,392 | 5 | 0 | 0 | 0 | 0 |

Before, 10 of 12 runs left calls undecided, and with the rule 1 of 6. In its five good runs the median was 26 to 58 ms, and the p99 540 to 3,506. The two good runs before had 40 and 49, and 2,162 and 3,260.
The nodes' CPU for a decision was 88 to 133% of the runs beside it. Three variants did about equally well, and this one needs no new state. It was chosen on these same runs.

### With its exceptions

The exceptions for lone calls and for other workspaces came after those series. The final rule ran in turn with the former one on a crowded machine, at a load of 37 to 108. The nodes had two cores, and the generator shared twelve with other work.

| Rate | Undecided before | With the rule |
|---|--:|--:|
| 10,000, in four pairs | 74,854; 34,780; 10,967; 30,480 | 2; 13,091; 897; 0 |
| 7,000, in three pairs | 0; 0; 0 | 33,947; 0; 0 |

At 7,000, our own tests and a build shared the nodes' cores in several runs, the bad one among them. The two good runs' medians were 35 and 36 ms, against 20 to 24 before, which we did not explain.

## Why it was taken back

Another model ran the real Python client with and without the rule, side by side on one nearly idle cluster with slow disks. Each made 1,000 charges at 200 a second, with a timeout of 100 ms.

| The disk's delay, ms | 0 | 30 | 40 | 50 | 60 | 70 |
|---|--:|--:|--:|--:|--:|--:|
| Allowed before | 1,000 | 928 | 838; 864 | 826; 781 | 647; 790 | 735 |
| With the rule | 1,000 | 942 | 453; 718 | 285; 253 | 172; 220 | 81 |

The rest ended `busy`. **Fewer batches do not shorten a trip that is slow for another reason than load,** so the rule never lets go. The other variants that throttle by lateness should fail in the same way, though they were not run there.

## Wrong guesses

- **That such a caller had little to lose,** since its answers were nearly late anyway. It had been getting three quarters of them. We saw the case, reasoned it away, and measured only full nodes.
- **That the leader's wasted work is the cause.** It is in the model, whose forwarding is free. On full cores a resend also waits in a socket, and is parsed and answered, wherever its answer comes from. A poll asks two nodes in place of one.
- **That a window of calls is the exact rule.** With a low floor it made batches tiny, and a decision cost up to three times the CPU. The cost follows packets.

## What stands in the way

- **A client must tell a queue from a slow way.** It could hold back only while that shortens its trips or raises the calls that it hears in time, or only while a node says that it is full. Neither was built. Any such rule must pass both the full nodes and the slow disks.
- **Keeping late answers to charges in the client** holds nothing back, and beat the mean of the two runs beside it in all six columns. It cured nothing, and was tried only in `bench`.
- **A node that is told the timeout** may help where only the leader or its disk is slow. We measured that only in the model.
- **The figures under load are those of `bench`'s imitation of the clients.** After a timeout the real ones also resend finish-only, which the imitation does not. Nothing here ran on 24 servers.
