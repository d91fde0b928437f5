# Giving simulated nodes a capacity

## The problem

On 200 servers, splitting the hot workspace took its worst second from 86 ms to 6.8 s. No test could have seen it: no simulated node was ever busy.
Each rule of placement had been added after one real run, and there were 103 constants.

## The prices

One run of `brief-slice.json` at `125a082`, on 24 servers of 4 cores with TLS, with each node printing its counts every second. Its worst second was 1,548 ms, at a bare tail of 36.

| Node | Frames a second | Calls led | Calls applied | I/O thread, running and waiting for a core, % | Decision thread |
|---|--:|--:|--:|--:|--:|
| A quick one in the fleet | 11,900 | 12,100 | 41,700 | 28, 17 | 24, 12 |
| A slow one | 11,100 | 11,400 | 34,100 | 39, 31 | 33, 26 |
| One that lost 22% to its host | 10,800 | 12,500 | 37,200 | 40, 31 | 32, 29 |
| The hot leader | 13,700 | 133,600 | 135,200 | 40, 18 | 30, 11 |
| A hot follower | 7,100 | 7,100 | 140,700 | 25, 19 | 25, 13 |

So the hot leader has eleven times the calls of its neighbours, and under twice their cost. By eye, the I/O thread fits 10% plus 17 µs a frame and 0.9 a call. The decision thread
is mostly its turns: 16%, 1.2 for a peer, 0.3 for an active range, and 0.5 µs for each call that it leads and each that it applies. A thread waits for a core 0.7 as long as it runs.
`Traffic` has the same proportions.

## The model

| Option | Why |
|---|---|
| Charge time for each real call in the whole-cluster simulation | Not built. Two million calls a second on one thread would take hours a seed |
| **Real placement, Raft and gossip, with callers and threads as fluid** (`Capacity`, `BusyFleet`) | A minute of 24 nodes takes about ten seconds |

Machines differ twofold and drift by 8%, and one in 24 loses half its time. A handover delays 40 ms of its range's calls, and a new range's callers shake hands. Work beyond a thread's time is backlog.

| With the placement of 0.3.0 (`b6575f87`) | Worst second, ms |
|---|---|
| 24 nodes, 8 seeds | 152, 156, 491, 1,493, 2,135, 3,019, 4,043, 4,928 |
| 200 nodes, 6 seeds, on the model's first version | 527, 1,266, 1,404, 3,616, 4,071, 4,356 |

With [placing by room](room.md), at `713567f6`, the same six seeds of 200 nodes had worst seconds of 80 to 110 ms, which is 1.12 to 1.67 of their usual ones. The slices had 16 leaders after 5 to 6 s.

The first version held a turn's cost fixed, so a machine at half speed was overloaded by merely following. A real one took half as many turns in the same CPU time,
and so the model now lets turns grow twofold. That change was made after the first trials of the new placement, and it helps both.

## What it does not show

- A copy takes no time, and there are no compilers, heap or generators. Those made most of the slow seconds on real machines.
- The wait stops at 110 ms until a backlog forms. Many seeds' usual second is at that bound, which flatters the ratio of worst to usual.
- Callers do not resend. [First come, first served](first-come.md) has its own model.
- It found nothing wrong with a rule that failed on real machines: see standby in [placing by room](room.md).
