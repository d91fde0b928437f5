# Turns, entries and peers' packets

[A later entry](waiting.md) replaces the rules for the length of the beat.

## The problem

On eight nodes with `hot-split.json`, over half of the decision threads' time went to what a turn costs whatever it carries: peers' sockets and TLS 28%,
Raft's messages 12%, sleeping and waking others 9%, timers and nodes' JSON calls 7%. Counters showed four or five frames in a turn, and 2.8 turns for a commit.

## The limit

A turn needs one sleep, one sync, and one write and one read for each peer. On these virtual machines a small `send` takes about 13 µs
with the receiver's kernel work, its TLS 10 µs for both ends, a sleep or wake-up 15 to 25 µs, and a sync 80 µs of CPU and 250 µs of waiting. For three peers that is
about 130 µs of the decision thread. The runs below fit 230 µs a turn. The rest is spread thinly over code that runs once a turn, with cold caches.

So cheaper turns can gain less than half. The larger lever is fewer turns, and its price is the wait.

## How it was measured

The 32-core machine was shared, at a load of 35 to 70, and runs in a row differed by more than any change. So the builds ran **side by side at the same moment**: four nodes each
with TLS and `-XX:ActiveProcessorCount=4`, and the neighbours of `hot-split.json` at 12,000 requests a second from 8 callers. CPU is in percent of a core, for all four nodes.
Each row is one such run. Compare only within a row. The p99s were noise.

| Change | Decision threads | Log threads | Peers' packets a second | Median wait, ms |
|---|--:|--:|--:|--:|
| One connection for two peers, `d0d2fbf` | 96 → 92 | 34 → 34 | 11,063 → 8,058 | 6.7 → 6.4 |
| The sync inside the turn, `441985f` | 92 → **104** | 34 → 36 | 8,058 → 7,553 | 6.4 → 5.8 |
| Peers on `DirectSocket`, `d93b18c` | 106 → 96 | 35 → 35 | 7,265 → 7,526 | 5.9 → 5.8 |
| A beat of 2 ms in place of 1.2, `00e5e5c` | 96 → 84 | 35 → 27 | 7,526 → 5,037 | 5.8 → **7.0** |
| The second and fourth together, in an earlier run | 86 → 78 | 26 → 23 | | 10.3 → 9.6 |
| Fewer witness messages, remembered JSON for probes, `95ee453` | 101 → 101 | 32 → 33 | 5,381 → 5,412 | 6.1 → 6.0 |
| More entries in flight on a slow beat, `b4fc320`, two runs | 105 → 103; 92 → 92 | 38 → 38; 33 → 33 | | 5.9 → 5.9; 7.0 → 7.1 |
| With 8 processors: 150 µs for each peer in place of 50 | 178 → 149 | 69 → 62 | 31,306 → 18,334 | 3.0 → 3.2 |

One caller alone over HTTP waited 2.56 and 1.85 ms at the median before the first four changes, and 2.48 and 1.78 ms after them, on the same loaded machine.

An idle node's decision thread took 2.5% of a core before them and 2.0% after, in its second minute, and woke 68 and 65 times a second.

## One connection for two peers

The profile had `tcp_transmit_skb` under `recv`. Each node sent over the connection that it had dialled, and Linux does not delay acknowledgements on a connection that never sends.
Now both send over the connection that the lower address dialled, and 3 to 5% of packets carry no data, where 32% did.

The other connection stays open. Its end is what tells a node that a peer has died. With one connection, a node could not tell a peer that gave up on it from a dead one,
and would call an election. An invitation is repeated each second and lapses after three, so a shared connection that dies silently is left as soon as an own one would be.
A node of 0.2.0 never greets back, so it gets no invitation.

## The sync inside the turn

A follower used to start its sync at the end of a turn, and acknowledge at the end of the next. The leader, which stores an entry only once it is [witnessed](clocks.md), did the same.
Now a turn starts the sync first, does its other work meanwhile, and sleeps for the rest of it. A commit fell to 1.4 turns where the machine had room. The acknowledgement then leaves with the
witness, which is dropped.

This is no saving by itself: the thread sleeps twice, and a range now proposes in every turn, where the limit of two entries in flight had made it skip some. It pays by
allowing a longer beat. The wait is worth less as syncs get slower, since three turns on a call's way each wait for one. So `Linger` follows their median, and waits only if that is under three eighths of the beat.

Over a network of 1 ms a commit can take three turns, and the limit of two entries held the next calls back. A queueing model, with guessed delays, put that at 1.3 ms of the p99.
Loopback cannot show it. Further entries now go out if they are 1 ms apart. They stop once the oldest is 10 ms old: a test showed that otherwise calls behind a stalled log became doubtful, where they had been refused.

## The price of the beat

| `--turn-micros` | 1,200 | 2,000 | 3,000 | 5,000 |
|---|--:|--:|--:|--:|
| Turns a second | 668 | 428 | 294 | 183 |
| Decision threads | 104 | 85 | 72 | 58 |
| Log threads | 39 | 30 | 24 | 19 |
| Median wait, ms | 5.3 | 7.0 | 8.4 | 11.2 |

Twice the beat saves only about a quarter, and each millisecond of it adds one and a half to the wait.

On 12 separate servers of 4 cores, with `fleet.json` at scale 0.06 and commit `d5cd5f2`, one unaudited run of 22 s each gave:

| `--turn-micros` | Median second's p50 and p99, ms | Decision thread |
|---|--:|--:|
| 2,000 | 11.1, 19.6 | 26% |
| 1,000 | 9.2, 17.3 | 26%; the hosts vary by more than the change |
| 500, with half the I/O thread's beat | 7.8, 21.5 | 32%, and twice the waiting for a core |

So on few cores the beat follows the load: 1 ms until a node applies 45,000 requests a second, and 2 ms from 60,000. Those two rates were chosen to lie between that run's
37,000 and what the same workload brings to the busiest of 8 nodes, where CPU is the goal. No measurement shows a knee there. The busiest peer's rate counts too, since a light node's
frames and entries are a hot follower's work.

A node kept a beat only for its own callers' sake, so one that led nothing took a turn and a sync for every frame. It now also keeps one while it follows 20,000 requests a second. This was not measured.

## What lost

| Trial | Result |
|---|---|
| Serve one follower only every 50 ms, with no way to take over (`experiments/standby-follower.patch`) | Decision threads 74 → 70 and packets a fifth fewer, but commits took 5.3 ms against 3.8: the quicker of two followers hides much. A longer beat saves as much for less. |
| Followers apply every 50 ms or 4 KB (`experiments/followers-apply-in-batches.patch`) | 74 → 72 |
| One range for each founder in place of four | 74 → 72; the ranges split by themselves |
| `O_DIRECT` or `O_DSYNC` for the log, in a C loop | 77 to 82 µs of CPU a sync in every mode |
| Syncing on the decision thread | Not built then, since a stalled disk would stop the heartbeats. It [has been since](direct-log.md). |

The wrong guess was that the witnesses' messages, a third of all, were a large cost. Dropping them showed nothing: they shared frames, and ran just after the entry that had warmed the cache.

## What is left

Each peer costs about 4% of a decision thread. In these runs balancing had given each of eight nodes five to seven, where founders have two to four; [placement](replica-sets.md) has since been changed to keep them fewer.
