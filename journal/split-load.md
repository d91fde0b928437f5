# A split sheds load before it adds any

A split used to leave an overloaded node with 32 groups, which it handed over 10 ms apart. Each caller then met one `moving` for each
range and made a TLS connection to each new leader, while copies ran at full rate.

| Cost | Choice | Not built, and why |
|---|---|---|
| 32 groups on one node | Two thirds are handed over at once, sharing frames and syncs. `RouteAnnouncementTest` sees it done within 20 ms, simulated | Naming followers as first leaders. It saves a few round trips once, and a follower back on an old disk could lead term 1 twice, so the entry would have to name its run |
| Redirects | A busy node announces changed routes on every connection | Callers asking after a `moving`: 200 questions at the worst moment |
| Handshakes | A busy client connects to its ranges' followers. A new replica is announced 600 ms before it may lead, and the Java client shakes hands off its loop | |
| Copies | Their rate falls with the decision thread's spare time, to a third, except in overload or repair. A moved range's other two replicas are [sent by its new leader](replica-sets.md) | Copies from followers. After the handover all three replicas lead a third each, so a follower is no less busy |
| The first read of `/metrics` | Metrics and admin replies are written off the I/O threads, and a starting node reads its own metrics once | |

## Measured

`hot-split` on 12 VMs of 4 cores with TLS, single runs. The builds differ in more than this work, and the VMs' speed drifts.

| p99, ms | Three runs without | Two runs with |
|---|--:|--:|
| The neighbours, in the second when `/metrics` is first read | 80, 52, 119 | 19, 28 |
| The hot workspace, in the split's second | 4,063, 1,614, 1,540 | 173, 2,261 |

The aim of 100 ms was missed in both. They had only 496 and 197 `moving` answers in all, and no burst of handshakes at the split. What
remained was `busy`, before the split as well, with a median wait near 40 ms. In the worse run a follower's machine was nearly
three quarters busy as soon as it led its third.

The least rate of copies was an eighth in those runs, and spreading took 8 to 10 s. It was raised to a third on that evidence alone.
Lowering the priority of the compiler and of merges was not tried.
