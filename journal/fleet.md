# What broke at each size

The figures and their machines are in [docs/fleet.md](../docs/fleet.md).

## 9 and 17 servers: packets

A decision costs 75 to 100 µs there, against 14.5 when one limit's requests fill the frames. With
40,000 workspaces, nearly every request is a packet of its own, and so is its answer. What a node can
batch is its replication, by starting turns less often. On 9 servers at 80,500 decisions a second:

| `--turn-micros` | Median server busy | Packets a second | CPU a decision | p50 |
|---|---|---|---|---|
| 200 | 52% | 26,000 | 101 µs | 8 to 12 ms |
| 1,500 | 40% | 14,500 | 84 µs | 13 to 16 ms |

On 17 servers with 1,000, 152,031 decisions a second cost 74 µs each, at a p99 of 125 ms. One slow
machine was 82% busy and the rest 33 to 52%: placement evens out requests, not what they cost.

The retry storm collapsed. The leader was 75% busy and its callers saw few refusals, while their
writes backed up. So the queue seems to have stood in the sockets, before admission could see it,
and callers that give up after 200 ms never saw an answer. That was not confirmed, or fixed.

## 20 small machines: the compiler

Three nodes on one core were full at 500 requests a second. Nearly half of all their CPU had gone to
the JIT compilers. With only the first compiler, a serial collector and longer turns, they were full
at the same rate, but decided nearly everything. Three idle nodes took 16% of the machine.

## 200 servers: the generators, then the onset

The first run had 48 generators and full load from the first second. It made 1,797,798 decisions a
second, but left 1.5% undecided, and the servers saw 30,000 attempts a second each where 12,000 were
due. The generators were 83 to 100% busy, so they timed out and resent. Eighty generators and a ramp
cured that; which of the two mattered more is not known.

Two faults of placement showed, and remain:

- Quillbyte stayed on one range for over 6 s while load set in, and its first 11 s had undecided
  requests. An unannounced workspace that is more than its server can take is spread too slowly.
- The ramp made 2,602 ranges where a step made 1,095 in simulation. Ranges never merge, and with
  as many a node of the first run had 29 companions where 12 would do, so its frames were emptier. The likely cause is a mean that
  lags throughout a slow rise, which the guard against sudden rises does not notice.

Merging 80 parts' evidence about shared workspaces took 6 minutes on one core.

## 1,000 machines: what the simulation left out

Simulated, 3,000 nodes formed in 17 s, and the busiest took 7% of a core. That simulation had no
handshakes and no clients, and each broke the real cluster.

**Handshakes.** A reply travels on a connection of its own, so each applicant cost each seed two. The
convener's count reached 1,023 of 2,544 and then fell, with its core full. Probably connections timed
out and were dialled again faster than it could accept them. Founding with a third of the nodes, and
starting the rest at 24 a second, worked. Joiners still make their first call to the directory's
leader itself, which left it with 2,586 sockets; they should go through the node that admitted them.

**Route look-ups.** A node that redirected a client, or was asked for routes, fetched a page of 128
ranges if its hint was over a second old. That is harmless on twelve nodes. On 2,544 it filled the
directory's leader: its stacks showed it building and encoding pages. Then it fed itself. A node whose
relay seems silent calls the directory directly, and one without a route keeps asking.

Now a stale hint is refreshed alone, and is kept for the reporting interval, which grows with the
cluster. This passes the simulated tests, and has not been run on these machines. Still to do: relays
that answer look-ups from their own cache, and callers that back off instead of going around them.

The outage did show that the directory is only a hint for the nodes: they decided, failed over and
began repairs without it. For clients it is more than that. One that has lost a route may need it,
which could be why Quillbyte, whose ranges kept moving, fared so badly, and why 41 workspaces were out
of reach at the end. Those may also have lost a majority, since the partition outlasted the 30 s after
which repairs begin, in a cluster that had just lost 150 nodes. The logs did not settle it.
