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

## What a handover makes callers wait for

This is the design of 0.3.0. [A handover with no election](handover.md) replaced it.

A handover takes seven hops and two syncs from the moment that the leader stops proposing. The old leader sends its callers on after two of
those hops, so they reached the successor before it served. It refused them, they tried the other replicas, and then backed off. They now wait
there, for 100 ms at most (`EarlyAttempts`).

A shared machine's own stalls hid this, so it was measured in virtual time: 12 whole nodes and 20 real routers, 25,000 charges a second, hops
of 1.75 ms, syncs of 2 ms, turns every 1.2 ms, a pace of 4 ms, and work that takes no time. One seed each. The split's second shows the wait at the successor
by itself. The moves also have [fewer handovers](placement.md#each-range-moves-once).

| | Before | After |
|---|--:|--:|
| p99 with nothing moving, ms | 22 | 22 |
| The split's second: p99, and the longest wait | 38, 63 | 29, 50 |
| The moves: the worst second's p99, and the longest wait | 33, 64 | 24, 45 |
| `moving` answers in the split's second, and in the moves | 1,219; 3,393 | 414; 273 |
| Seconds with a handover, after the split's | 6 | 3 |

So the protocol adds 7 ms to the worst second, and the rest of what real machines show is CPU. On the 12 VMs the split's second was then 63, 59 and 83 ms, against
about 38 before it; in the third run the compiler took 32% of a core on one follower, and the next second was 246 ms. A node with a third of the
calls handles as many packets as the leader did with all of them, since its connections are too quiet to be paced.

Serving before the new term's first entry commits would save one more sync. It was not built: changes of membership rest on that commit.

## Slow links

Probe and drain had to fit in 500 ms, so a leader with 400 to 600 ms of delay knew that it was slow and never got away. The limit now grows by
three times what the probe took. With 520 ms of delay on real processes, the leader handed over in 2.2 s; with 100 ms, in 1.6 s.
