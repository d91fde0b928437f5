# What broke at each size

The figures and their machines are in [fleet-runs.md](fleet-runs.md).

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
and callers that give up after 200 ms never saw an answer. That was not confirmed. Admission now
counts that time; see the last section.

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
  as many a node of the first run had 29 peers where 12 would do, so its frames were emptier. The likely cause is a mean that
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

## The same faults, simulated with clients

`FleetFaultsTest` has real routers, and counts sockets and calls. The order and gaps of its faults are
a guess at the real run's: 20 s from the power cut to a partition of 32 s, then 10 s to the kill.

**Lost routes were not the cause, there.** With the directory silent, the old code at 2,544 nodes left
none of 40,704 workspaces out of reach, even for a new client. Forwarding addresses were enough.

**Lost majorities were.** A range with a voter in the power cut has no majority during the partition,
so it cannot be repaired. Its two survivors each hear no peer, take themselves for cut off, and
afterwards started the dead voter's 30 s again. The directory's leader has ranges like any node, and
killing it in that time took their second voter. A range held 12 workspaces, so 41 are three or four
ranges. That fits, but nothing from the real run confirms it.

| 135 nodes, 15 seeds, directory answering and not; the power cut aimed at the leader's peers | Runs that lost workspaces |
|---|---|
| Start the 30 s again | 13 of 30 |
| **Keep counting, and listen for 5 s after being away** | 0 of 30 |

Taking a peer's word that a node is dead was built and dropped: often both survivors were away.
A second failure before the repair still stops a range, and only five replicas would change that.

Quillbyte's 62% was not reproduced; the hot workspace left 2 to 7% undecided, all around the partition.
The simulation has no escrow and no full cores. Four pinned ranges at 375 requests a second each, on
machines that were full at 500 and already 94% busy, may be the whole explanation.

Reading found two faults of routing that no simulated run needed fixed. Two former replicas could send
a client to and fro, so that the third was never asked. And a node gave up on a look-up after 30 ms,
less than that run's median wait, whereupon the client asked another node that knew as little.

### Relays

| Option | Why not |
|---|---|
| A cache on each relay, filled on demand | Misses and refreshes still follow the clients, and it learns nothing while the directory is down. |
| Each relay reads all ranges, round and round | At a level cost, a round takes most of a minute at 3,800 ranges. |
| **Each relay follows the changes, from a follower and two other relays** | Chosen. The cost follows the moves. Publications pass through relays anyway, so they spread without the directory. |

| 2,544 nodes and 149 clients; the busiest replica of the directory | Before | After |
|---|---|---|
| Sockets as load sets in | 5,086 | 260 |
| Sockets 70 s later, with the directory silent | 3,417 | 99 |
| Calls a second as load sets in | 7,451 | 1,257 |
| Calls a second in the partition, with the directory silent | 1,519 | 145 |

What still grows is one relay for each 64 nodes, with its sockets, batches and polls.

Two mistakes on the way. A relay that passed calls to its own relay could form a loop of two, and a
founding never ended. And a node that was not listed yet was told that there were no relays, which
cost the directory's leader 1,443 handshakes instead of 405.

### Founding

With 20 ms a handshake at each end, and 2,544 nodes started at once, the old code had no node ready
after 120 s and 30,000 handshakes on the convener. Now an applicant asks one seed, which asks the
convener over a connection that it already has. All as founders form in 63 s. With a third as founders
it is 91 s, because the spread follows `founders` and the joiners must find out by backing off. A large
founding also starts the directory away from the first names, which tend to be the seeds.

### Tombstones

They stay. A tombstone tells an old disk of the voters that came after it, and a restored disk may be
of any age, so no wait makes dropping one safe. A node has at most one for each range. Merges ended that, so they [now have a bound](tombstones.md).

## 17 servers again, and 600 nodes

Commit `97f773f`, with peers' sockets on the decision thread, automatic pacing, admission that counts time
in sockets, and touched heaps. The machines were not the same as before and may have been faster, and the
old build was not run beside the new, so the gains below cannot all be credited to the code.

| 17 servers of 4 cores | `6af9eb3` | `97f773f` |
|---|---|---|
| `fleet` at 152,000 decisions a second | p99 125 ms, 74 µs each | p99 13 ms, 78 µs each |
| `hot-split`, the worst second's p99 | 2.8 s | 483 ms |
| `last-drop`, the worst second's p99 | 272 ms | 58 ms |
| `retry-storm`, undecided | 1,262,025 | 0 and 5,719 |

**The storm no longer collapses, but an overloaded range still wastes its time.** In the second run the leader
was behind before the stall. It made as few as 20,000 decisions in a second, where it had made 122,000, and
10,000 to 60,000 for the nine seconds after the stall. Only then did it gain on the backlog.

**Busy shares say little about capacity.** Doubling `fleet` took the median server from 52 to 53%, and
four times the load on one limit took it from 49 to 57%. Frames fill, and packets a decision fall.

**A fast onset still outruns spreading.** `peer-hot` rising by 44,000 a second each second had a p99 of at most
44 ms. At 79,000 it had seconds, and after 6 s its 64 ranges were on only 9 servers. The first
run also had a head start: 64 ranges within its first second.

Two runs went wrong on the generators' side. In the first `hot-split`, Quillbyte already had 4 ranges at
time zero. Only part 1 pins a shared workspace, and the other parts do not wait for that before they charge
its history. Starting part 1 first gave one range; `bench` itself is not fixed. And in the first `peer-hot`
part 1 missed the start while it touched its heap, so that run had four fifths of the load and no full audit.

### 600 nodes

What had only been simulated held: founders that started together formed, and the directory's leader
stayed under a third of a core with 30 generators. This is a quarter of the size that broke. The dead nodes'
ranges were repaired before the partition began, so counting their silence through a partition was not tested.

**Ranges without a leader, though two voters ran.** About ten stayed so for 15 s after the power cut, and about
ten for the whole partition, which cost the 2,468 undecided requests. `status` said that they waited for an
election, and named one voter each. The eight that were traced through the logs all had, at some time, a replica
on the same node, which was never the one named. Its machine was 100% busy in both stretches, a fifth of that stolen by
its host, and in the partition its tunnel passed up to a third fewer packets than its programs' interface.
So probably its messages came too late to keep a leader; a fault in elections is not ruled out. Its decision thread was not
measured. Nothing moves replicas off a slow machine: placement evens out requests, not what they cost.

**Healing cost more than the partition.** The partition ended just as its 30 s of silence ran out, so 680
copies began as 201 nodes came back. The median server was 84% busy for half a minute, the median node went
from 65 sockets to 156, and the busiest had 568. For 12 s `status` counted as few as 240 of 570 nodes as up,
and at times called the directory unavailable. Which of the copies, the handshakes and the catching up
mattered most is not known.

The directory also changed its leader unasked, during the repairs after the power cut. A new leader counts
every node as up for its first few seconds.
