# Stalls that outlast their fault

The goal is that once a fault has passed, no call that still has time stays undecided. Each section is one rule.

## A probe for load balancers

`/health/ready` answered two questions: whether the next node may be stopped, and whether callers should come here. A node that restarts while most others are gone can never say yes to the first, so balancers dropped it though its ranges decided.

`/health/serving` answers the second. It passes once the node has caught up in every range that has a leader, and one of them has. A range counts as leaderless after 3 s, which is longer than an election.

| Option | Why not |
|---|---|
| Pass as soon as any range decides | Kubernetes has one probe for its service and for its disruption budget. A node that is still catching up would let the next one be evicted. |
| Weaken `/health/ready` | Operators' scripts go by it to restart the next node. |

The pods use the new probe, so Kubernetes' rolling update could no longer be trusted with them. It had [never waited for every pod](bugs/chart-upgrade-stops-a-second-node.md) anyway, and a script replaces it.
