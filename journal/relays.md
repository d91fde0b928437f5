# Relays for a hot workspace's callers

**None of this is in the product.** `experiments/relays.patch` has the first design, with its tests and trial switches, and `relays-outside.patch` turns that into the second.

## The problem

A hot range's leader reads a frame from each of 200 callers every 16 ms, and no pace can go below that. It has no room to give when its host robs it or a split adds work.
On 24 servers, runs with a tenth of the clients had worst seconds of 105 and 451 ms, where the others had seconds. In a prototype on one machine, callers that each kept to one replica took over a third off the leader's I/O thread.

## The arithmetic

The hot workspace makes 125,000 attempts a second, or 620 from each caller. A connection with `r` calls a second and a pace of `p` sends `1 / (p + e^(-rp) / r)` frames.
A server has two I/O threads, and each has its own *link* to every leader that it relays to. A frame on a link costs both of its ends. Each frame has an answer, which is not counted again.

| Frames a second | On a leader | On a relay | All callers send | Wait that is added |
|---|--:|--:|--:|---|
| Unsplit, direct, at a pace of 16 ms | 12,500 | | 12,500 | 8 ms |
| ...through its three replicas, at 12 ms, with links at 2 ms | 7,600 | 6,600 | 16,700 | 7 ms and two thirds of a round trip |
| ...through eight other servers, at 4 ms on both hops | 4,000 | 6,600 | 49,000 | 4 ms and a round trip |
| A crew of three, direct | 12,400 | | 37,000 | 8 ms |
| ...through its members, as above | 9,600 | The same servers | 16,700 | As above |
| ...through eight other servers | 4,000 | 7,600 | 49,000 | As above |
| Eight servers, direct, at 16 ms | 10,200 | | 81,000 | 6 ms |
| Twenty servers, direct and unpaced | 6,200 | | 125,000 | None |
| ...through three of them, at 8 ms, with links at 4 ms | 1,500 | 18,000 | 25,000 | 6 ms and a round trip |
| The fleet on 24 servers, direct | 12,000 | | 290,000 | None |
| ...each caller through one server, at 8 ms on both hops | 13,000 | The same servers | 58,000 | 7 ms and a round trip |

Among 200 servers the hot rows are the same. The fleet has 30 calls a second on each connection there too, and a link would have 30 as well, so a relay could only add frames.
The rig's 18 generators each send an eighteenth of the fourth column, and the 112 of the full size send a 112th. Wake-ups do not follow frames, since a busy thread works in rounds:
a server's I/O threads were given a core 3,100 to 4,700 times a second with and without relays, and its decision thread 1,800 to 2,800 times.

So a relay can help only a workspace with few leaders. The fleet was left alone.

## What was built

- A node tells its callers when its pace for a usual caller has reached 8 ms. A caller with 200 to 1,200 calls a second for one workspace then sends them through one relay, whose own router forwards them as it does HTTP calls.
- Single calls try the relay first, and callers change over within some seconds. When all changed at once, the cold code and new links made a second of 469 ms.
- When calls are 20 ms later than usual, one goes through another relay as a scout. The caller moves only if the scout was 16 ms quicker, so a slow leader moves nobody. Pings stand in for scouts when all of a caller's threads wait.
- An attempt that is left at a relay ends as `unknown`. In a test on a virtual clock, a frozen relay was left within 60 ms.
- The simulation ran a router on each node, and made relays slow. Runs of 40 and 30 seeds passed, and 8 and 5 of them relayed. Its planted bug was never run to the end.

## On 24 servers

These were runs of `brief-slice.json` on the rig. **One run changed its variant every 6 s, by the wall clock,** so that all variants met the same machines. Separate runs differ by more than these designs do.
Each figure is from the last 4 s of one such stretch, and a cell with two has one for each stretch. Threads are given as running and waiting for a core, in percent of a core. Segments are those that the machine sent, with its tunnel's.

### Through the replicas

| Unsplit; the bare tail was 22 ms | Median, ms | p99 by second, ms | Leader's segments | Its I/O threads | Its machine, % busy of 400 |
|---|--:|--:|--:|--:|--:|
| Direct, with the old beat and pace | 20.8; 21.6 | 32 to 42 | 82,000; 82,000 | 46/30; 51/34 | 213; 228 |
| Relays | 23.2; 20.9 | 38 to 51 | 71,000; 77,000 | 55/37; 49/35 | 229; 229 |
| ...that take half the frames | 21.4; 19.5 | 35 to 71 | 59,000; 57,000 | 53/32; 42/20 | 223; 207 |
| ...and only the two followers relay | 23.4; 25.0 | 42 to 457 | 22,000; 23,000 | 26/8; 27/5 | 129; 136 |

| Split 32 ways | Median, ms | p99 by second, ms |
|---|--:|--:|
| Spread over the fleet, direct | 19.6; 20.0 | 40 to 71 |
| ...through home's three replicas | 43.4; 41.9 | 81 to 121 |
| A crew of three, direct, in another run | 26.5; 20.2 | 55 to 95 |
| ...through its members, which take half the frames | 28.9; 25.4 | 53 to 71 |

In the crew, relays took two members from about 70,000 segments to about 50,000, and their machines were as busy as before.

**The kernel and the tunnel take about 125% of a core at any rate from 40,000 segments to 100,000.** Below that their cost does fall: it was 35 to 65% at 22,000. We suppose that the tunnel handles more packets in each wake-up.
So a third fewer packets free nothing, and passing calls on adds work. Only a leader with no callers at all had room: its decision thread waited for 3% of the time, and not 15%.

### Through other servers

The next build relayed through the servers of the ranges that follow home, on which all callers can agree. Three generators lost over a core, so the p99 is that of the five steadiest. The bare tail was 26 ms.

| A crew of three | Median, ms | p99 by second, ms | A member's I/O threads | A call's time in it, ms |
|---|--:|--:|--:|--:|
| Direct | 28.3 | 44 to 56 | 45/46 | 12.5 |
| Eight relays | 28.7 | 47 to 51 | 24/16 | 6.0 |
| Four | 28.6 | 43 to 50 | 21/11 | 6.1 |
| Twelve | 30.7 | 53 to 79 | 27/22 | 8.0 |

The crew had its room, and the second hop took back all that the room gave. Before the split, the same leader had four seconds of 112 to 1,106 ms with direct callers, and then four of 85 to 177 with eight relays, over all generators.

Then placement handed the whole range on twice, to a slow server whose decision thread was full. The backlog took ten seconds to drain, with a worst second of 8.6 s.
A relay's callers had wide windows, so that backlog lay in the relays, where we think that it lost its order. The range had also been handed on in both stretches in which only followers relayed.
A leader that sends few frames has a high [price](room.md), which may be the cause. Neither was traced.

## Why it stays out

No variant shortened a usual wait, and the one that gave room had the worst second of all. It ran once, for 24 s on each side of the split. Three things stand between it and the product:

1. A relay must pass its links' windows on to its callers.
2. Placement must count a relay's work, and must not take a quiet leader for a slow one.
3. A leader spends whatever room it has on a shorter pace, and then no longer asks for relays. The trial's callers simply never went back.

It is the only design that we know to take a hot leader's machine from over half busy to a third. It would be worth finishing if leaders that are too full, and not splits or lost leaders, come to set the worst second.

## Wrong guesses

- **That lost packets on thin connections cost 200 ms.** Each machine resent about one segment a second. Thin connections with no pace had the shortest median of any shape.
- **That a packet has a price.** The rig of one machine charges each the same, and so showed a gain that real servers did not.
- **That three relays could serve a thin spread.** The arithmetic gave them 18,000 frames, and we built it for the leaders' sake. It doubled every wait.
- **That the router could resend an abandoned attempt unseen.** A key's only attempt was then answered as a replay, which the audit rightly reported.
