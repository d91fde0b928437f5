# Replica sets: preferred, not fixed

Every peer costs a frame in each turn. After a 32-way split on 12 nodes, free placement gave each node eight peers, and nearly three in four pairs of
machines could stop a range by dying together.

| Design | Rule | Code |
|---|---|---|
| Free | Any replica goes to any lighter node | `7128ef2` |
| Strict | Founders form sets of three. A leader pulls its ranges into its set, followers never move alone, and one stand-in replaces a dead node | `experiments/strict-replica-sets.patch` |
| **Preferred** | The same founding. A range that balancing moves is followed by its other replicas, unless that unbalances the nodes. Repair and growth stay free | `ed6d511` |

Simulated, with `experiments/placement-comparison.patch`, three seeds each: a workspace at 80,000 requests a second is split 32
ways beside neighbours, and then one of its leaders dies. Loads are the heaviest node's, as a multiple of the mean.

| 12 nodes | Free | Strict | Preferred |
|---|--:|--:|--:|
| Peers, median | 8 | 2 | 3 to 6 |
| Pairs that share a range, of 66 | 45 to 48 | 12 | 21 to 34 |
| Led load while the node is dead | 1.10 | 1.33 to 1.57 | 1.10 to 1.43 |
| Applied load after the repair | 1.24 to 1.25 | 1.77 to 1.81 | 1.25 to 1.33 |

| 48 nodes | Free | Strict | Preferred |
|---|--:|--:|--:|
| Peers, median | 15 | 2 | 6 to 8 |
| Pairs that share a range, of 1,128 | 347 to 359 | 48 | 147 to 175 |
| Led load while the node is dead | 1.47 to 1.49 | 1.67 to 2.20 | 1.48 to 1.63 |
| Applied load after the repair | 1.17 to 1.19 | 1.44 to 1.69 | 1.14 to 1.20 |

Strict sets have far fewer peers, and leave a stand-in with nearly twice the load. As built they also serve only a founding size
that divides by three: on 14 nodes one node led four times the mean, and a repair did not end. Growth would need the sets in the
directory's state, and an upgrade would move most data. Preferred sets halve the peers, and need none of that.

They make balance a little less exact. Of 20 seeds of a cluster that grows from 3 nodes to 12 at 100,000 requests a second, two left a node over a
quarter from the mean after 30 s.

The three were not timed against each other on real machines, nor with a day's records on disk, so what fewer peers are worth in
latency is not known.

## Busy time

A full node used to measure the same as a busy one. Now requests that the edge refuses count as demand. But with flow control a
backlog mostly waits at its callers, unseen, so load also counts up to double on a node whose decision thread is over 70% busy.

The first version doubled the node's weight and not the range's. A range that filled its leader then seemed worth handing to a
follower, which filled in turn. Only real machines showed it, since no simulated node is ever busy. A range now takes the strain with it.
