# The brief's sizes on 0.6.0

At `125a082`, the split took 6.8 s on 200 servers, and 2,550 founders formed no cluster. Placement and founding have both been redesigned since, and neither size had run again.

## Does the control plane hold on small machines?

One machine can show the logic, but not what a founding costs real seeds: TLS handshakes on one core, packets that are delayed when hundreds of machines first speak, and three JVMs that start on that core together.
It also cannot cut the power of a machine. So that question needs about 250 machines of one core, with three nodes on each.

### First, on one machine

| Run | Result |
|---|---|
| `LargeBootstrapTest`, 3,000 founders, 20 ms a handshake | Formed in 65 s, with at most 2,026 handshakes on a seed |
| `LargeClusterTest`, 3,000 whole nodes | Formed in 56 s. When 150 lost power, `status` still counted all as up 10 s later |
| 36 real nodes as 12 hosts, `small-machines.json --scale 0.02`, one host killed | Formed in 20 s. `status` was right within 3 s, and the audit of 276,000 keys was clean |

Among 3,000 nodes each reports every 7.5 s, and the directory waited for two missed reports. It now waits for one, if a peer has called the node silent since.
That changed nothing in the test, because a second rule presumed every node up for the directory's first 16 s, even one that had reported and stopped. With both mended, `status` is right after 9.9 s.

### 750 nodes on 250 machines, at `a8772c86`

There were three zones and 40 generators, all of one core, with `--scale 0.294`. One more machine asked a random node for `status` every second. Thirteen machines lost power at 71 s, and a zone was cut off from 146 to 160 s.

| | One run |
|---|---|
| All nodes were ready after | 57 s |
| The split and the power cut | Nothing was undecided. The fleet's p99 was about 450 ms before, and at most 1.7 s after |
| The zone's cut | **Its ranges stayed down for the whole cut**, and 6,421 requests were undecided |
| Audit | 3.95 million keys, with no violation. It is incomplete: we lost one part's file, and the parts had not all kept one node's time, so the hot workspace was not audited |
| `status` | **Wrong or stale in nearly every read under load, and still so 25 s after the load had ended** |

The machines were nearly full: about 77% busy, with 7 to 20% more lost to their hosts. The directory's replicas got a fifth of a core each, and kept losing their leader.
Their sockets grew from about 150 to 1,400, while other nodes had 200 to 480. The simulations showed none of this, since a node's work there takes no time.

The ranges that stayed down were probably those that had lost a replica in the power cut, and had not been repaired in the 75 s since, for want of the directory.
[The control plane under load](control-plane-under-load.md) has the causes, the fixes and a second run.

## Does the split stay smooth in the whole fleet?

[24 servers](rig-of-0.6.md) give each server the load and the callers' connections that it has among 200. They cannot show what grows with the fleet: a directory that hears 200 busy nodes,
callers that each hold routes to all of them, slices that land on servers which have never spoken, and the slowest of 200 unequal machines. One machine holds neither the 2,000,000 requests a second nor their packets.
So one visit to 200 servers and 112 generators is to answer three questions.

1. What is the hot workspace's worst second in `brief.json`, and is anything left undecided?
2. How soon is it normal after two servers lose power, and after a zone is cut off for 12 s?
3. Is everything decided at 4,000,000 requests a second?
