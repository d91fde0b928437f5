# A call, stage by stage

## The problem

On [24 servers of four cores](rig-of-0.8.md), a hot call's median was 25 to 35 ms, where two bare round trips take 7 to 10. Its usual p99 was two bare tails or more. Nobody knew which stages took that time.

## The method

`experiments/call-trace.patch` follows one key in 256 from its generator to a follower's disk and back, and `rig/stages.py` joins the records. It needs no common clock, so it gives only the sum of a wire's two ways.
A wait in a socket is estimated as half the time since its thread last looked. The load was `brief-slice.json`. Generators that lost over a quarter of a core are left out, unless it says otherwise.

Runs differ by more than these designs do. So the later ones lasted 96 s, and **changed their variant every 2 s by the wall clock**. A variant's median rests on about 1,500 hot calls, and is good to about 1 ms.
Its p99 rests on 15, so for the tail we also give the time inside the nodes, over about 20,000 calls of all workspaces. Every audit was clean.

## Where the time went

This is feb768a37, on a day when two bare round trips took 8.1 ms and the bare tail was 28. A column has the means of the middle fifth of the calls, or of the slowest 1%. Some calls lack a stage, so the sums are rough.

| ms | Unsplit: middle | Slowest 1% | Spread: middle | Slowest 1% |
|---|--:|--:|--:|--:|
| **The median, or the p99** | **24.8** | **52** | **20.2** | **50** |
| The generator, its window and earlier attempts | 0.4 | 9.1 | 0.3 | 9.6 |
| Waiting for the connection's pace | 8.6 | 10.5 | 2.5 | 0.8 |
| The caller's wire, both ways | 4.0 | 5.6 | 5.2 | 10.2 |
| Waiting for the I/O thread's round | 0.7 | 1.1 | 0.7 | 1.6 |
| Waiting for a turn | 1.1 | 4.7 | 0.9 | 6.5 |
| From there to its entry | 1.1 | 7.1 | 1.0 | 8.1 |
| The follower's wire, both ways | 2.1 | 5.1 | 3.3 | 8.7 |
| Waiting for the follower's turn | 0.6 | 0.5 | 0.7 | 1.0 |
| Its sync | 0.7 | 1.1 | 0.8 | 1.2 |
| To and from the sync, until its frame | 0.7 | 0.5 | 0.9 | 2.4 |
| Waiting for the leader's turn | 1.2 | 4.8 | 1.0 | 4.6 |
| The leader's own sync, until apply | 1.1 | 3.0 | 1.3 | 4.6 |
| The rest of that turn | 1.0 | 5.2 | 0.8 | 6.7 |
| The answer's round and hold | 1.0 | 4.2 | 0.9 | 3.3 |

- **Beside the pace and the wires, no stage is large.** About ten steps take a millisecond each.
- **With all generators, the slowest 1% are one robbed generator's.** One had 55 of 59 such calls before the split, and another 38 of 38 after it. Their time passed on the wire or unread, and the nodes were as quick as usual.
- **The service's own slowest calls wait for their leader's decision thread.** Three to seven times a second its turns were over 8 ms apart. In those 12 ms it ran for half the time, and waited for a core for the rest.
- **Collections took 4 to 5% of the time, and held 53% of the slowest 1% inside the nodes,** in each of two runs. The p99 there was 102 ms during a young collection, and 39 outside any.
  No server paused for 8 ms, so we first cleared the collector. But each collection costs the decision thread about 37 ms of [entry barriers](collector-and-transport.md#what-a-collection-costs-the-decision-thread), and a server made 100 MB of garbage a second.

## What was built

| Change | Why | What it gained |
|---|---|---|
| A sync that ends between turns begins the next, and entries stay 1 ms apart until the oldest is 10 ms overdue | A turn waited only for syncs of under 0.75 ms. Entries fell back to 5 ms apart whenever a commit took 10, which is usual there | 1.0 to 1.5 ms of the hot median, for 2% more of a machine's CPU |
| Answers leave before the turn's second half | They waited for its proposals and frames | 0.3 to 0.6 ms of that stage |
| [Reads send no bare acknowledgement](#quiet-reads) | They were a tenth of a server's packets | 7 to 11% of the machine's segments, 0.4 to 0.9 ms of the wire, and no CPU |
| The beat is at most 1 ms, unless the decision thread is nearly full | A call meets it three times | 0.3 to 2.1 ms, for 1% more CPU |
| [The decision thread has a quiet core](#a-quiet-core) | It fell behind beside the devices' interrupts | 0.8 to 2.9 ms, and 7 on a slow hot leader |
| No proactive collections | Each server made a major one every 25 to 45 s, which lasted 0.5 to 0.9 s | Not timed alone, since a run cannot switch it |

The last three are measured on top of the first three. One run switched all of them but the last, with two bare round trips of 8.6 ms and a bare tail of 30:

| ms | None | All but the core | All |
|---|--:|--:|--:|
| The hot median, unsplit | 25.4 | 22.2 | **19.3** |
| ...and spread | 23.7 | 20.1 | **19.3** |
| The hot p99, unsplit; spread | 50; 74 | 77; 71 | 42; 56 |
| The fleet's median, before the split; after it | 21.5; 28.9 | 18.9; 24.7 | 18.1; 24.1 |
| The fleet's p99 | 82; 77 | 54; 118 | 63; 96 |
| Inside the nodes: median, p90, p97, p99 | 15.6, 28, 40, 55 | 12.8, 24, 36, 63 | 12.1, 23, 35, 59 |
| The p99 inside the 12 quickest; the 6 slowest | 36; 226 | 36; 245 | 30; 178 |
| A server's CPU, % of a core | 236; 257 | 242; 263 | 244; 265 |

**The median fell by about a fifth, and no gain in the fleet's p99 is shown.** With all generators and variants, that run's median was 24.8 ms and its usual p99 65. The goals were two bare round trips and 5 ms, and 1.25 bare tails. Both are missed.

That run also had less garbage for each call and each scrape. Collections then took 2.3% of the time, and held 18% of the slowest 1%.

### Quiet reads

Linux acknowledges at once when a second small packet is read before the first is answered, but only if the read empties the socket. [An earlier entry](packets.md#not-built) would have taken the second request after the first answer.
`QuietReads` instead peeks at everything and takes all but the last byte, and `SO_RCVLOWAT` keeps that byte from waking the thread. It costs one more system call for each read, and needs no change in any client.

### A quiet core

These machines send 3,000 to 13,000 interrupts a second to three of their four cores. A script moved the node's own threads, in turn:

| One run | Turns over 8 ms apart, a second | Inside the nodes: median; p97; p99 | The same in the 6 slowest | A slow hot leader's callers, median |
|---|--:|--:|--:|--:|
| Anywhere | 6.0; 7.3 | 17.1; 56; 80 | 25.9; 78; 127 | 45.8 |
| I/O and log threads off the quiet core | 5.0; 6.8 | 16.4; 56; 87 | 22.2; 86; 121 | 42.1 |
| The decision thread on it | 4.1; 4.8 | 15.4; 41; 57 | 20.2; 58; 78 | 38.1 |
| Both | 3.7; 5.3 | 15.8; 44; 57 | 20.4; 51; 70 | 37.9 |
| The decision thread alone on it | 2.7; 4.8 | 15.1; 38; 51 | 20.4; 47; 69 | 39.1 |

In another run, the fourth row took the p99 inside the nodes from 134 ms to 70. The thread also ran for 5% less time, so staying on one core may be a part of the gain. We did not separate the two.

Two nodes on one machine must not both take the core. So `QuietCore` asks that the process has over two thirds of the cores' user time, and gives the core up at half, which no two processes can both exceed.
Where each core has a queue of the network card, no core is quiet and nothing changes. All 24 servers took the same core before their load was full, and kept it.

The figures under "What was built" are those of the third row. The product has the last row, after one more run of the two, on a worse day with two bare round trips of 10.2 ms and a bare tail of 37.
There the thread waited for 24 to 28% of its time in place of 28 to 31, and the p99 inside the six slowest servers was 58 ms against 96. No median changed, and over all servers the p99 was 69 against 63. So that gain is small and unsure.
The hot median of that run was 29.3 ms over all generators, and its usual p99 75, or 57 for the five steadiest.

## What lost

`experiments/call-trace-rivals.patch` has these, each behind a switch. Only six servers' records came back from the runs of the first three and of the pace, though all generators' did.

| Trial | Result |
|---|---|
| The decision thread always syncs | Turns took 3 to 4 ms. The unsplit hot median went from 34 ms to 40, and its p99 to seconds |
| A turn waits up to 3 ms for its sync | Up to 2 ms better, and fewer frames, but less so than letting the sync begin a turn |
| Peers' frames also wake the thread between beats | Up to 1 ms better than that for the fleet. The thread was a tenth fuller, and the unsplit hot median 4 ms worse |
| Slices of 100 µs from the scheduler | Nothing, for the second time |
| A pace of at most 10 or 11 ms | The wait for a frame fell by 2 to 3 ms, and in both runs the leader gave nearly all of it back |
| I/O rounds of 0.6 ms | Up to 1 ms in one run, and nothing in another. `call-trace.patch` has this one |
| A nap after a late turn, so that the scheduler looks for another core | No fewer late turns |
| The decision, I/O and log threads off the busiest core only | Mixed: better for the hot leader, and worse for the fleet |
| A heap of 3 GB in place of 2 | A collection every 18 s, where it had been 10. Not kept, since less garbage gives the same for no memory |

We did not try io_uring or one I/O thread. Sending is a quarter of an I/O thread's time, and most of that is the packet and not the call.

## Wrong guesses

- **That the tail needs a slow follower or a slow sync.** Among the slowest calls, the follower's sync took 1.1 to 1.2 ms.
- **That short pauses mean a harmless collector.**
- **That fewer packets would free CPU.** A tenth fewer freed none, as [with relays](relays.md). The wire got quicker instead.

## What stands in the way

- **Slow servers set the p99.** In the run above, three of them had 73% of the slowest 1%. Two had a price of 1.5 to 2 and little stolen time, and their decision threads were 70 to 90% full with 5,000 to 10,000 calls a second. Only placement can keep hot slices off them.
- **The unsplit median has 7 ms of pace,** and the wires take 5 to 10. That leaves about 7 ms in steps of under one.
- **The leader syncs only after a follower has witnessed its time,** so a little over 1 ms of its sync comes after the follower's.
- **A light load's p99 is not mended.** With three nodes on ten cores of a crowded machine, its calls of 4.5 to 9 ms bunched at one phase of 250 ms for each node. All periodic work falls on that instant, and takes about 3 ms with cold caches.
  Placement is the largest part, at 1.2 ms. It was little less after two minutes. Giving the parts phases of their own is untried. On that machine the first three changes took 0.2 ms off the median, for 8% more CPU.
- **None of this was timed on an idle machine of 32 cores.**
