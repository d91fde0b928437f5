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

## Nothing cold at a split

The figures from here on are from a 32-core VM that other work kept at a load average of 35 to 95. Eight nodes ran `hot-split.json` with TLS and
`-XX:ActiveProcessorCount=4`. Rivals ran on different nodes of one cluster, so that they met the same noise. *Compiling* is both compilers' share of a core, for
each node, in the 10 s after the split. At `dd9c820` it was 10 to 17%, and 2.5 to 3% of that goes on at any time.

One round links the code of a split but calls it too seldom to have it compiled. Alone in a JVM, the rehearsal keeps the compiler at work for about eight rounds and 10 to 15 s of
CPU, and more compiler threads did not shorten that: methods wait for their 5,000th call, not for a thread.

| Trial | Compiling, two nodes each | Verdict |
|---|--:|---|
| 16 rounds | 8.2, 8.7 | |
| 16 rounds, less inlining | 5.3, 3.3 | Chosen |
| 4 rounds, less inlining | 7.1, 8.4 | Both followed the hot range, so the rows are not quite alike |
| 16 rounds, less inlining, no traps | 3.4, 3.5 | See below |
| Three times the calls before the optimizing compiler | 7.0, 9.5, 7.0, 6.3 against 8.8, 6.7, 6.7, 7.7 | No gain in this run, though two earlier ones gained 25 and 45%. It only puts the work off, and leaves slow code for longer |
| The JDK's ahead-of-time cache, with profiles | Not run on a cluster | The rehearsal's first round took 2.9 s against 3.2, and compiling 9.4 s against 10.8. JDK 25 stores no compiled code, and the cache needs a training run on the user's JDK |

Less inlining cut the compiler's time for 40 rounds from 14 to 16 s to about 10. It cost the I/O threads up to 4% and the decision threads nothing that showed.

### Traps

`PerMethodTrapLimit=0` had been set so that no compiled code is thrown away at a split. It also turns off several intrinsics, so each lambda that captures a value
was allocated by a native call: 2.2% of the decision thread. The kernel's share of a thread's samples is a yardstick that a node's load does not move:

| Limit | Decision thread's cost | I/O thread's cost | Methods thrown away after the split | The rehearsal's best round, ms |
|---|--:|--:|--:|--:|
| 0 | 1.12 | 1.06 | 0 to 2 | 319 |
| **1** | 1 | 1 | 19 to 63 | 276 |
| 100, the default | | About 1 | 42, 52, where 1 had 15, 31 | 272 |

At 1, a method that has met one surprise is compiled whole. What was still thrown away was mostly the code of overload: a full entry, a turn with too many starts, overdue holds.
Counters showed that a flood of 5,000 calls and a freeze of 500 ms reach those branches, once the rehearsal's client has no window. With those scenes a node lost 6 to 25 methods, even after a single round.

Two other options were tried again and stay. With type speculation, 11% more methods were thrown away in the rehearsal and 20% more after a split, for no CPU that showed. Without
`useNativeAccessorOnly` the rehearsal made 478 more classes; with it, reflection is at most 1% of the decision thread.

The JVM's log gave unused compiled code 75 to 135 minutes on a quiet node, and a real split may come days after the rehearsal. `NmethodSweepActivity=0` keeps it, in 13 MB.

### Rounds beside the serving node

Sixteen rounds took 26 s on that machine, and nobody should wait for them. A new node waits 4 s for the first, as before. The rest run [at low priority](background-threads.md) until 16 s
after the start, which is before `bench` begins to time. A restarted node does not wait at all, since its ranges may have no majority without it. Under 512 MB of heap there
is one round, which the node waits for, because the two would not fit together.

| A lone node | `dd9c820` | Now |
|---|--:|--:|
| Ready, when new | 5.2 s | 5.3 s |
| Ready, after `kill -9` | 4.9 s | 1.4 s |
| CPU in the first 40 s | 14 s | 33 s |
| Memory when idle, [after a fix](collector-and-transport.md#a-start-is-not-load) | 896 MB | 368 MB |

### Result

| Both compilers of eight nodes, in % of a core, in the 10 s after the split | `dd9c820` | Now | Ratio |
|---|--:|--:|--:|
| A quiet 32-core VM, in turn | 124, 138, 146 | 53, 57, 56 | 0.41 |
| The crowded one, at a load average of 70 to 86 | 121, 107 | 59, 75 | 0.49, 0.70 |

The aim was 0.2. The compilers use 10 to 25% before the split too, on a long tail of methods that are called a few hundred times a second. Of the code compiled after it, 30 to 40%
had been compiled before. The rest is new: the rounds that fit in 16 s, 3 to 11 on servers of four cores, do not call it 5,000 times.

On twelve such servers, in one run each, the worst second was 104 ms with the trap limit at 1, during a handover, and 61 ms at 0. The split's own second took 63 and 59 ms, and a
decision 72 and 77 µs of CPU. Two runs cannot say whether the limit caused the handover's second.

### Sockets and TLS

A rehearsal of 400 handshakes had been tried for the JDK's TLS. With BoringSSL it was not built: accepting and shaking hands took an I/O thread at most 35 ms in the 10 s after a split, and the decision thread
2 ms. Peers and callers now share one socket class, which heartbeats keep warm. The first binary connection still loads about 20 classes. A call to the node's own port would load them,
but would count in its metrics, where one refusal on an idle node raises an alert.

`invokeWithArguments` made a class for every call of a C function, and the first huge page linked the foreign-function machinery for 65 ms in the middle of a split. Both now happen once, at the start.

## The hot range's own path

A trace of a real split still showed lambdas of `Splitter`, `Balancer` and `Relocations` being linked on the hot leader, at about 1 ms each. The rehearsal's busiest range had 1,500 requests a second, and only one
with 20,000 is cut by slices and has them copied away. So that path had never been rehearsed. One scene now reports refusals, which count as demand, and the balancer then makes about a dozen copies.
A round loads about 20 classes that it did not, and the scene replaces six of the eight moves that were ordered by hand. We did not measure its gain in the worst second by itself.
