# A full I/O thread, and what packets can save

## The problem

On 24 servers under `brief-slice.json`, a decision cost the nodes 77 to 84 µs of CPU, against 7 at one machine's peak. We hoped to save a third of that by sending fewer packets.
At twice the load, servers that took hot slices also fell seconds behind, with their I/O threads 80 to 95% occupied.

**The first goal is missed: nothing here makes a plain run cheaper.** A full I/O thread now sheds packets. That is shown on one machine, and not on real servers.

## The packets of a call

These are one usual server's own sockets before the split, at `d45ad635d`. It took about 14,000 calls a second.

| Packets | A second | For each call | The least that the design needs |
|---|--:|--:|---|
| Callers' requests | 12,780 | 0.9 | The same. A connection has a call every 35 ms |
| Answers | 11,101 | 0.8 | The same |
| Callers' bare acknowledgements | 4,172 | 0.3 | The same over TCP, whenever no request follows an answer within 40 ms |
| The node's bare acknowledgements | 30 | 0 | 0 |
| Peers' frames, both ways | 2,845 | 0.2 | An append and an acknowledgement for each follower and entry |
| Peers' bare acknowledgements | 679 | 0.05 | 0 |

Appends, witnesses, acknowledgements, heartbeats and gossip already share one frame for each peer and turn, on one link for each pair. We did not count them apart, since all of them are a tenth of the packets.
Another server's I/O threads slept 1,900 times a second, its decision thread 720 times and its log's thread 1,560. A mean server made 400 to 490 syncs a second.

A profile of all 24 after the split gave this, in percent of a core:

| | Java and the rest | Kernel | TLS |
|---|--:|--:|--:|
| I/O threads | 21 | 24 | 7 |
| Decision thread | 31 | 11 | 1 |
| Log thread | 1.5 | 5 | |
| Compilers | 7 | 1 | |
| The machine's tunnel and other kernel threads, outside the node | 12 | 82 | |

So the callers' packets are 31 of the node's 110. **If they cost nothing, a decision would still take over two thirds of its CPU.** No function has over 4% of the I/O threads, and most of the largest are the first touch of a connection's cold state.

## What a plain run could save, and why it does not

| Option | Gain | Verdict |
|---|---|---|
| A beat of 4 ms, in one run on the 24 | 65.6 µs a decision against 77 to 84, and half the waits for a core | The fleet's median went from 16.5 ms to 20.2, and its usual p99 from 42 to 52. The hot median was 49 against 19.5, on a robbed leader. `--turn-micros` offers it already |
| Pacing light connections for 40 ms | By arithmetic, a quarter of the frames | It would about double a call's wait |
| One read in place of a peek and a read, when no answer is owed | By arithmetic, a seventh of the reads' system calls | Each change of way needs a call of its own. Not built |
| Peers' bare acknowledgements, or witnesses' own frames | 2 to 3% of the packets each | Too little for those servers to show. Not built |
| [Relays](relays.md), [a follower on standby](turns.md#what-lost) | | They have lost before |

## A full thread could shed nothing

A connection with 30 calls a second was never paced, and one with 100 for 16 ms at most. A queue also cut every window to a few calls. So a backlog made frames no fuller, and waited in the clients until the load fell.

`Relief` gives any connection a pace of 16 to 48 ms while its I/O thread is the queue. It also widens the window by what that pace gathers. Clients need no change, since the protocol has always allowed 50 ms.

The runs below had one node on three cores of a shared 32-core VM, and its generator on two others. The load's highest step is more than the I/O threads can take with a frame for nearly every call.

```sh
./tallyhall bench experiments/overload/full-io-thread.json --tls --nodes 1 --threads 2 --packet-micros 55 --sync-micros 5000 --allow-undecided \
  --jvm-option=-XX:ActiveProcessorCount=4 --jvm-option=-Xmx3g --node-option=--io-threads=2
```

Each figure is the worst second's p99 of one run, in ms. The first row's runs were made in turn with those of the last two rows. No audit of these runs found a violation.

| The node | The hot callers | The light callers |
|---|--:|--:|
| Before | 9,699; 10,486; 7,668; 11,403; 10,551, the last two with 1 and 9 undecided | 270; 217; 209; 251; 317 |
| Wider windows alone, in an earlier form | 14,025, with 100 undecided | 750 |
| The pace and windows, on any queue | 778; 432; 1,581 | 192; 178; 211 |
| **The same, only on the I/O thread's own queue** | 212; 3,457; 1,081 | 137; 240; 250 |

At the highest step the node read 14,200 frames a second where it had read 19,200, and they held a third more bytes. The Java client of 0.8.0 had 212 and 144 ms in one run of the third row.
The pace alone was tried only in a model (`FullIoThreadTest`). There the hot worst second was 7,757 ms with neither, 428 with the pace, and 236 with the windows too. Letting the pace rise in 250 ms, and not in 500, made that 115.

A paced call may wait up to 48 ms for its frame, but it had queued about as long before. The light callers' median was 65 to 73 ms in the first row, and 58 to 85 in the last two.

## On real servers

The third row's build ran on the 24. Plain runs had worst seconds of 125 and 91 ms, as usual. At twice the load **it lost one pair and won the other, so no gain is shown:**

| One run each, with hot workspaces kept on a crew | The hot worst second, ms | The fleet's worst; usual p99 |
|---|--:|--:|
| Without it | 10,617, with 224 undecided | 541; 92 |
| With it | 68,047 undecided | 197; 130 |
| With it, and with other changes to the node | 3,146 | 255; 135 |
| Those changes without it | 36,050 undecided | 741; 218 |
| Those changes with it, and with a beat of up to 4 ms on a server that gives the long pace | 29,458 undecided | 1,012; 332 |

The crew's decision threads were full, and its I/O threads three quarters occupied. That met the rule, so wider windows may have lengthened a queue that fewer packets could not shorten.
The rule now asks that calls wait over 10 ms for the I/O thread itself, and longer than anywhere else. These runs do not test that form.

## Wrong guesses

- **That an occupied thread is a full one.** At 90% it still answered in 15 ms, and a rule that went by that alone added 10 to 20 ms in a crowded run. Its rounds grow first, which gathers answers for nothing.
- **That answers would wait for a full I/O thread.** They hardly do, since each round begins with them. The wait is that of new calls for their round's end, and a rule that timed only answers never fired.
- **That a full server should also take longer turns.** A beat of up to 4 ms beside the long pace gave 3,457 ms against 1,909 in one pair on one machine, and no gain on the real servers. It was dropped.
- **That `bench --packet-micros` charged each packet.** Since [quiet reads](call-trace.md#quiet-reads) it had charged one for each read of a caller's socket, which flattered an overloaded node. It is mended.

## What stands in the way

- A light caller's two packets for each call go only with a longer wait, and its bare acknowledgements only with another transport than TCP.
- A poll waits for the long pace like any call. That may be why the hot tail stays far above its median of 55 to 85 ms; it was not traced.
- At twice the load, the 24 servers are limited by the hot leaders' decision threads.
