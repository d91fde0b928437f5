# Giving the peers their best

The aims were five times the better peer's peak at a p99 of 10 ms, and a third of the cheaper peer's CPU. They were set against a first
measurement of 178,000 a second at 12 µs for Valkey and 223,000 at 25 µs for PostgreSQL.

| Change | Effect |
|---|---|
| 128-bit keys, as Tallyhall stores them, a sweep over connections, and the usual JDBC driver | PostgreSQL's peak rose by three quarters, and its CPU fell by a quarter or more. The changes were not timed apart |
| The same for Valkey | Nothing, on the quiet machine |
| More connections than eight | At most a sixth more, at two and a half to five times the p99 |

Both aims were missed by far, at 0.9 and 0.6 times PostgreSQL's peak, at about Valkey's CPU. The comparison sets our
rate at 10 ms against their rate at any wait; at equal waits we lead tenfold or more. Tallyhall's CPU per decision was still falling with
the rate (18 µs at 250,000, 12 to 14 at 500,000), which suggests a cost per turn that small batches do not spread. At 500,000 it kept up, but
with stalls that were not traced.

The generator is a limit too. A request costs it about 3 µs, so the workload's 250,000 a second per caller kept a thread 80% busy, and a cold
start at 1,100,000 collapsed into its own retries. A caller above 150,000 is now made into several, and the search rehearses first.

## Valkey's 50 ms, and a second round

The servers' own latency monitor showed nothing, and `hz 500` changed nothing. The slow calls all took 40 to 46 ms, which is Nagle's algorithm
waiting for a delayed ACK. `strace` showed that Valkey 9.1.0 sets `TCP_NODELAY` on sockets that it accepts, but not on a replica's to its primary.

| Change | Effect |
|---|---|
| Valkey: a preloaded `connect` that sets `TCP_NODELAY` | p99 at 10,000 a second fell from 38 to 45 ms, to 3.3 and 7.0 ms, on four busy cores |
| Valkey: a hash for each day and a few commands for a batch, not a `SET` for each key | With the above and batches of 2,048, the peak went from 165,000 to about 310,000 on `hot`, and CPU from 11.8 to about 5 µs |
| PostgreSQL: log files made beforehand | p99 at 30,000 a second fell from 24 to 4.6 ms, in one run each. The peak stayed within its noise |
| PostgreSQL: connections chosen by the rate | On `hot`, one connection had half the p99 of two, which queue for the row's lock. On `fleet`, eight held 136,000 and 151,000 in two rounds of three |

The bar is now five times 454,000 a second, and a third of 4.5 µs. Valkey's p99 still passes 10 ms at a sixth to a quarter of its peak; that was not traced.

## Where we stand, and why

The stalls at 500,000 a second were the generator's heap ([worst-second.md](worst-second.md)). Without them, and with load that rises over 5 s, three nodes held 1,000,000 a second on `hot`
at 9.5 ms and 5.5 µs and peaked at 1,320,000; on `fleet` they held 600,000 and peaked at 800,000. Those were single runs in the host's fast hours. The figures in [goals.md](goals.md) are lower for three reasons.

- **The host was slower**, by about a third.
- **The workload files begin at their full rate**, on a limit that has one range. It splits within two seconds, but by then a million requests are retrying, and near capacity
  they never drain. The peers have nothing to split.
- **Hot threads now spin**, which costs about a fifth more CPU at these rates.

A later round with all three in turn found the peers at their best too: PostgreSQL peaked at 579,000 and Valkey at 458,000, at 3.8 µs, where the rounds before had given at most 430,000 and 339,000 on `hot`.
So figures from different hours had flattered us: 1.4 times PostgreSQL's peak became 1.1.

Five times is out of reach of this design on three nodes. Each node applies every decision on one thread, so 2,900,000 a second leaves that thread 0.35 µs for each, and at our best peak it took 0.75, mostly in cache misses
on filters and on requests that another core decoded. The cure is several decision threads in a node, or more nodes: 17 servers carried 1,600,000 on one limit. A third of Valkey's CPU would be 0.4 µs on each replica, which is what
storing the record alone takes us; Valkey keeps its keys in a hash in memory.

Against the `baseline` commit, alternating on three nodes (`f91530f` and the code of `a614d71`):

| | Baseline | Later |
|---|--:|--:|
| `peer-hot.json` at 250,000 a second: p99, ms | 9,830; 18; 19 | 7.1, 7.0, 6.8 |
| ...CPU a decision, µs | 17.5, 13.8, 14.2 | 18.9, 19.3, 19.3 |
| A 16-second cut of `hot-split.json`: worst second, ms | 3,031; 758; 422 | 25, 35, 17 |
| ...CPU a decision, µs | 98, 96, 97 | 87, 84, 86 |

So the gain is in the tail and in the peak. With a few fat callers at a moderate rate, a decision costs a third more CPU than it did.

## Calls sent when they are due

The driver used to send a batch and wait for all of it. A call thus waited for the rest of one batch and for the slowest of nine lanes in its own, and Tallyhall missed 10 ms at 475,000 a second, with a p99 of 17 and 52 ms against 7 and 9 when calls left on time.
Now every system gets each call when it is due, and each call is timed to its own answer. A closed loop keeps up to 4,096 calls under way on each connection.

Pipelining within one connection would not help the peers, since PostgreSQL runs a connection's commits one after another and Valkey's `WAIT` blocks its connection.
So in the pipelined form a caller only decides its batch, and two other connections wait until a majority has synced the log past it. An answer is thus as durable as before, and PostgreSQL no longer holds the hot row's lock during the sync.

These are single runs of 3 s on an otherwise idle 32-core EPYC VM, and two runs of Tallyhall on another. Cells give thousands of decisions a second, with the p99 in milliseconds.

| | One limit: peak | At a given rate | 40,000 workspaces: peak | At a given rate |
|---|--:|---|--:|---|
| PostgreSQL | 354 | | 488 | 104: 6.6. 162: 11.1 |
| ...pipelined | 464 | 114: 4.3. 171: 10.6. 247: 11.6 | 588 | 104: 3.8. 162: 4.2 |
| Valkey | 383 | 66: 10.6. 104: 25.5 | 254 | 38: 7.8. 67: 8.0 |
| ...pipelined | 334, on half the connections | 67: 13.1 | | |
| Tallyhall | 2,300; 2,340 | 570: 8.4; 8.8. 950: 11.8; 10.9 | 1,800; 1,964 | 475: 8.0; 10.4. 760: 14.9; 16.5 |

At their peaks PostgreSQL took 20 and 24 µs of CPU a decision, Valkey 4.6 and 6.9, and Tallyhall 6.8 to 7.4 and 8.2.
**Pipelining raises PostgreSQL's peak by a fifth to a third, so Tallyhall's lead is 5.0 times on one limit and 3.1 to 3.3 on many.** At about 11 ms it decides nearly four times as much on one limit.
Neither peer's limit at 10 ms on many workspaces was reached, so those rates are lower bounds. Each peak had one or two numbers of connections.

Valkey gains nothing, probably because each batch that does not wait then gets a sync of its own. Three I/O threads lost too, on ten busy cores: 177,000 a second at 31 µs, against 240,000 at 7.
