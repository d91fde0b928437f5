# Rehearsing a split before the first real one

## The problem

A split copies nothing and should cost a round trip. Yet on a quiet 32-core AMD EPYC VM the second
that held the first split had a p99 of 100 to 220 ms, under every collector, and the decision thread
of all three replicas had turns of 50 to 100 ms. It happened again when the first moves began.

`-Xlog:class+load` showed why: around a split a node loaded 35 to 132 classes, mostly lambdas and
method handles being linked. Compiled code also assumes that a branch never taken will not be, so
each first `moving` or escrow message sends a hot method back to the interpreter. A production node
meets this once per restart, but that once is when a customer is hottest.

## Options

| Option | Verdict |
|---|---|
| Load every class at start | Not measured. At most 21 of those classes came from our jars, so it would miss most of the cost. |
| The JDK's ahead-of-time cache | Not tried. It needs a training run on the user's exact JDK, and in JDK 25 ZGC cannot load its archived heap, which holds the linked lambdas. |
| Run a simulation seed at start | It would put the fault injector and checker into every node, and profile rare faults as common. |
| A purpose-made rehearsal | Chosen. |

The logic takes its world as arguments, so four nodes and a client fit on one thread with disks in
memory. `Rehearsal` gives them ordinary load until the methods are hot, then splits, exhausts a limit,
moves a leader's replica, checkpoints and merges, all through the real wire codecs.

## Result

A 28-second cut of `hot-split.json` at scale 0.5, on four nodes pinned to 22 cores of a machine that
was otherwise busy. One run each, so the figures are rough.

| | Without | With |
|---|---|---|
| p99 in the split's second: the hot workspace; its neighbours | 49 ms; 28 ms | 26 ms; 11 ms |
| p99 in the first two seconds | 63 and 42 ms | 28 and 6.5 ms |
| `moving` answers to the hot workspace | 251 | 65 |

It costs 2.5 s of start-up, and is cut off after `--warm-up-seconds`. It does not reach sockets, real
files or HTTP, and is too short for the JVM to compile everything fully. It also costs memory: two
minutes after starting on 22 cores an idle node had about 300 MB, against 180 to 210 MB measured
without it on a more crowded machine.

A log of class loads and deoptimizations under load later showed what it had missed: backlogs, refusals, the balancer's moves, and more than a few
parked requests. With scenes for those it takes 2.1 s where it took 1.1, and the first three seconds of scarcity in a cut of `last-drop.json` went from
30, 33 and 65 ms to 25, 24 and 23.

## Beside the replay

After `kill -9` of all three nodes at 16,000 requests a second, a node spent 4 s on the rehearsal and then 3 s replaying
its log. The two now run on separate threads. On a busy 32-core VM the worst second was 7.9 s, against 9.1 and 10.8 s before.
Three more runs met a load average of 58 to 142 and say nothing: 14.7 s and undecided with the change, undecided without.
