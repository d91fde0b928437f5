# The first runs on many machines

Figures from virtual machines with 4 GiB a core, TLS on every connection, and round trips of 1 to
3 ms, with no added delay between zones. Their traffic passed through tunnels on their own cores, which
cost about as much CPU as the node, and their processors differed by up to a factor of two. Each figure
is from one run. The callers on a generator thread shared its connections. No audit found a violation
or a wrong denial.

The figures for 17 servers and for 600 nodes are from commit `97f773f`, on AMD EPYC. Those for 200
servers of 4 cores and for 1,000 machines are from an [earlier build](#an-earlier-build), commit
`6af9eb3`, and **were not repeated**. Changes since `97f773f`, among them the spacing of moves and a larger heap, have run on one machine only.

| Aim | Commit `97f773f` | The earlier build |
|---|---|---|
| One limit at 1,000,000 a second | Met on 17 servers, with a p99 of 17 to 35 ms. They also carried 1,600,000 for 8 s | Reached for 8 s on 17 servers |
| 200 servers carry 2,000,000 requests a second | Not run; 17 servers carried the same load each | Yes, if load sets in over 20 s |
| ...with a p99 of 20 ms in every second, under half busy | **Narrowly missed** on 17 servers: 18 to 24 ms in each group's worst second, the median server 52% busy | **Missed**: p99 56 to 77 ms, the median server 51% busy |
| ...and twice that load | 17 servers carried the same load each, at a p99 of 34 to 49 ms | Not run; the generators were near their limit |
| 1,000 machines form a cluster in 2 minutes | Not run; 600 nodes on 200 one-core machines formed in 32 s | **Missed**: 134 s, and only with staggered starts |
| ...at 70% of the decisions per core of 20 machines | 92% on 231 machines, per busy core | 87% |
| ...with the directory under half a core | At most 27% with 600 nodes | **Missed**: its leader was swamped |
| ...and connections that do not grow | From 48 to 600 nodes, the median idle node stayed at about 20 sockets. **Missed** for seeds while the cluster forms | **Missed**: 3,188 sockets on the directory's leader |
| ...and recover from faults | Yes with 600 nodes; 0.02% of requests stayed undecided | **Not shown**: some ranges were still unreachable at the end |

To read the middle column as a result for 200 servers of 4 cores, or for 1,000 machines, is an
extrapolation. Those have more connections, ranges and slow machines, and a hotter Quillbyte.

## 17 servers of 4 cores

Three zones, five generators of 8 cores with `-Xmx20g`, and 10 to 25 connections to each server. The
nodes had default settings and `--testing`. Workloads were cut to 40 to 80 s, holds to at most 6 s with
an expiry of 10 s, and history to 500,000 keys. Runs marked * were on a second set of such machines.

A busy share is all of a machine's time that was not idle, tunnels included, as its own kernel counts it.
The hosts, which add their own work for a machine, reported more: a median of 86% during `crash-at-peak`.

### One hot workspace

Waits are Quillbyte's, at 80,000 requests a second unless scaled. Its neighbours' p99 was 6 to 14 ms.

| Workload | Undecided | Result |
|---|---|---|
| `hot-split`, 1 to 32 ranges * | 0 | p99 75 ms, and 483 ms in the worst second. Back at 14 ms 6 s after the split. |
| `hot-split`, 4 to 32 ranges | 0 | p99 10.4 ms, and 14.5 ms in the worst second. |
| `last-drop` | 0 | p99 about 10 ms until the budget ran low, then 23 to 58 ms. 2,050 units were left unspent. |
| `retry-storm` | 0 | 356,830 requests were refused, and the last was decided 9.6 s after the move began. The longest wait was 8.1 s. |
| `retry-storm` * | **5,719** | The pinned range was more than its server could take even before the stall. 1,867,336 were refused, p99 was 25 s, and the backlog outlasted the load. |
| `retry-storm`, scale 0.6 * | 0 | 163,512 were refused, and the last was decided 6.7 s after the move began. |

One range at 80,000 requests a second is at the edge of such a server. Before the stall, the busiest
decision thread was 58% busy in the first storm and 87% in the second.

### One limit

`peer-hot` in steps of 8 to 15 s, in two runs. The limit spread itself over 64 ranges, and everything was decided.

| Decisions a second | p50 | p99, by second | Median server busy | Busiest server |
|---|---|---|---|---|
| 400,000 | 9 ms | 14 to 15 ms | 49% | 61% |
| 700,000 | 10 ms | 16 to 19 ms | 53% | 61% |
| 1,000,000 | 10 ms | 17 to 35 ms | 55% | 67% |
| 1,000,000, second run | 11 ms | 19 to 81 ms | 54% | 66% |
| 1,300,000 | 11 ms | 20 to 34 ms | 56% | 72% |
| 1,600,000 | 12 to 14 ms | 31 to 76 ms | 57% | 67% |

No higher rate was tried. A decision cost the nodes 16 and 11 µs of CPU in the two runs. The second rose
to 1,000,000 within 12 s, faster than the limit spread: for 8 s of that rise its p99 was 1.6 to 3.6 s.

### Many workspaces

Scales 0.085 and 0.17 give a server the load that it would have among 200 at scales 1 and 2. Load rose from a
tenth over the first 20 s. Everything was decided.

| | `fleet`, 0.085 | `fleet`, 0.17 | `crash-at-peak`, 0.085 |
|---|---|---|---|
| Decisions a second | 152,083 | 304,202 | 152,031 |
| CPU of the nodes a decision | 78 µs | 45 µs | 72 µs |
| p50, by group | 7 to 8 ms | 10 to 12 ms | 6 to 7 ms |
| p99, by group | 13 ms | 34 to 49 ms | 13 ms |
| p99 of the worst second, by group | 18 to 24 ms | 53 to 99 ms | 524 and 778 ms |
| Servers busy: least, median, most | 45, 52, 59% | 49, 53, 62% | 42, 50, 59% before the cut |
| The median decision thread busy | 32% | 38% | 33% before the cut |
| Packets that servers sent or got, a decision | 4.7 | 3.3 | 4.6 before the cut |
| Keys audited | 6,999,402 | 13,993,736 | 10,794,576 |

The median server had 52 to 60 sockets and 1.2 GiB. At scale 0.17 the p99 of the largest group was 17 to
26 ms in each second, except for seven in a row at 35 to 54 ms.

In `crash-at-peak` the power of a server that led 6 of Quillbyte's 16 ranges was cut. The longest wait
was 1.5 s, and p99 was back under 20 ms two seconds later. Started 15 s later, the node was ready in 6 s.

## 600 nodes on 200 machines of one core

Three zones, three nodes a machine, and 30 generators of one core with one connection each to a node.
Nodes and generators had `-XX:-UseZGC -XX:+UseSerialGC -XX:TieredStopAtLevel=1`, and the nodes
`--warm-up-seconds 0`. The load was `crash-at-peak` for 6 minutes with little skew (`zipf` 0.2), at 200
requests a second a server and 400 for Quillbyte. For comparison, 16 such servers and 4 generators ran the
same load a server, without faults. All nodes were founders, and started in the same second.

| Before any fault | 48 nodes | 600 nodes |
|---|---|---|
| All nodes ready after | 16 s | 32 s |
| Decisions a second a server | 182 | 180 |
| The median server busy, idle and under load | 12%, 59% | 14%, 63% |
| The busiest server under load | 76% | 99% |
| p50 | 4 ms | 4 to 5 ms |
| p99 | 24 ms | 60 ms in the median second, 1.8 s in the worst |
| The median node, idle | 2% of a core, 21 sockets, 130 MiB | 2%, 20 sockets, 131 MiB |
| ...under load, with its generators' sockets | 10%, 32 sockets, 157 MiB | 10%, 55 sockets, 157 MiB |
| The directory's leader, idle | 5%, 100 sockets, 134 MiB | 13%, 252 sockets, 170 MiB |
| ...under load | 14%, 103 sockets, 163 MiB | 19%, 81 sockets, 190 MiB |

Both sizes decided all that was offered, so the 92% among the aims compares busy shares, not capacity.
The hosts reported a median of 96% late in the large run.

Idle figures are from the first 70 s, when the connections of the founding were still open: each seed had
420 to 444. Under load nine nodes, presumably the relays, had 176 to 212 sockets and 280 to 400 MiB. Once
the cluster had formed, no leader of the directory took over 27% of a core in any 4 s, or had over 334 sockets.

### Faults

They followed each other in one run. Times count from the fault; `status` was read every 2 s.

| Fault | What callers saw | Three replicas again |
|---|---|---|
| Power cut on 10 machines of one zone, as Quillbyte was split from 4 ranges to 16. They stayed down. | The rate held and all was decided. p99 rose to 1.5 s, and Quillbyte's to 385 ms. Up to 19 of 2,417 ranges at a time lacked a leader, the last until 22 s; the longest wait was 14 s. | 40 s, for 358 ranges |
| Another zone, of 67 machines, cut off for 30 s | The rate fell by a third for one second. About 0.5% of requests then waited for the partition's end, and **2,468 passed their 15 s deadline**. On healing p99 rose to 6.3 s, and Quillbyte's to 8.7 s, and took about 12 s to fall to 250 ms. | 18 s after healing |
| The directory's leader killed | p99 rose to 387 ms for two seconds. The directory had a new leader within 2 s. | 33 s |

No range was lost, and no node stopped by itself. The merged audit of 12,473,665 keys was complete.

- **Some ranges stayed without a leader although a majority of their replicas ran**, in the power cut and
  in the partition. Those that were traced point to one machine that was 100% busy, and that they needed
  while their third replica was away. That cause is likely but not confirmed.
- **`status` is unreliable while many nodes fail or return.** At times it described only the asked node's
  peers, counted running nodes as down, or for a few seconds counted dead ones as up.

## An earlier build

Everything below is from commit `6af9eb3`, on virtual machines and a network of the kind described at the
top. It was not repeated. That build did not pace its turns by itself, and had no look-ups on relays and no
spreading of applicants.

### 200 servers of 4 cores, in three zones

Eighty generators of 8 cores, with 480 connections to each server, and `--turn-micros 2000`. Load rose
from a tenth to its full rate over the first 20 to 25 s.

| | `fleet` | `crash-at-peak` |
|---|---|---|
| Generators that ran | 77 | 80 |
| Decisions a second | 1,721,316 | 1,715,293, counting the ramp from 10 s |
| CPU of the nodes a decision | 75 µs | 75 µs |
| p50 | 17 ms | 18 ms |
| p99, by group | 56 to 77 ms | 85 and 115 ms |
| p99 of the worst second, by group | 151 to 479 ms | 1.1 s and 5.5 s |
| Undecided | 77,859, nearly all Quillbyte's in the first 11 s | 2,684 |
| Keys audited | 92,543,006, without the checks across generators | 101,961,766 |

In `fleet` the servers were 38 to 70% busy, tunnels included. The median one had 579 sockets and
0.9 GB, and moved 53,000 packets a second, or 6 a decision.

In `crash-at-peak` the power of a server that led 2 of Quillbyte's 16 ranges was cut. Quillbyte's p99
was 1.1 s in that second, and back to its usual level in the third after. Started 12 s later, the
node was ready in 6 s. The other group's slow seconds began 10 s before the cut, for no known reason.

### 9 servers of 4 cores

`crash-at-peak` at scale 0.025 had the power cut on one and then twice on all
nine. Deciding resumed after about 7 s and 13 s; 6,658 of 3,264,985 keys passed their 15 s deadline.

### 1,000 machines of one core

850 servers in three zones ran 2,544 nodes, with `--turn-micros 4000 --warm-up-seconds 0` and
`-XX:+UseSerialGC -XX:TieredStopAtLevel=1`; each seed had a machine to itself. There were 150
generators. The load was `crash-at-peak` with little skew (`zipf` 0.2), at 210,000 requests a second
and 1,500 for Quillbyte. The 20 machines were 16 servers and 4 generators, on `fleet` at scale 0.002.

| | 20 machines | 1,000 machines |
|---|---|---|
| Decisions a second a server | 225 | 218 |
| The median server's busy share | 84% | 94%, of 50 sampled |
| p50 | 7.5 ms | 50 ms, with the generators 92% busy |
| p99 before any fault | 208 ms | 0.8 to 1 s |

- **Forming.** 2,544 founders that started within 30 s never formed: their TLS handshakes swamped
  the seeds. 850 founders formed in 47 s, and the other 1,694 nodes had joined at 134 s. Applicants now
  spread themselves out, which has run on 600 nodes and only been [simulated](figures-before-0.3.md#large-clusters-simulated) at this size.
- **The directory** had one core, and from the moment that the generators connected it was full, with
  3,188 sockets. It did not answer again. [Relays](../core/cluster.md#relays) now answer look-ups for it, which
  has also run on 600 nodes and only been simulated at this size.
- **Decisions went on without it**, at about 185,000 a second through a power cut of 50 servers in one
  zone, a partition of another zone for about 30 s, and the killing of the directory's leader. Of
  the main group's requests 0.4% stayed undecided, and of Quillbyte's 62%.
- **Repair** began about 30 s after the power cut. Its end could not be observed without the directory.
- **At the end** 41 of the 40,000 workspaces could not be reached. In simulation the same faults
  can take two of a range's three voters before its repair, but that is not confirmed for this run.
  38 generators left their audit unfinished, and one wrote none. 42,247,902 keys were audited.
