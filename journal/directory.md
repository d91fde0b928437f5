# Founding, and a directory that is only a hint

## Founding

One command line must serve an empty folder, a used one and a wiped one. The danger is a wiped seed
that founds a second cluster, which would give every workspace a fresh budget.

| Option | Why not |
|---|---|
| The first seed founds alone, and the others join | It does so again when wiped. And 3,000 nodes would be filled by moves out of one. |
| A separate `init` command | Safe, but one more step, and its author must know whether it ever ran. |
| Derive everything from a list of all founders, given to each | Identities would follow from names, so a wiped node would get its old votes back. |
| **Enough empty nodes meet at the first seed, with every seed among them** | Chosen. The convener writes one charter, and each founder's ranges follow from it. |

Three details took thought.

- **When to write the identity.** The plan was to write it only with the admission, so that no disk
  could hold an identity without its history. But a power cut just after the charter then leaves
  founders that come back as strangers, and groups that never get a majority. So the identity is
  written at the first start, and what matters is whether *this process* made it. If it was read from
  disk, founded replicas start as recovering, like any that might be an old copy.
- **A founder taken for a joiner.** A seed that is already a member could admit a founder that has
  not yet heard from the convener, and that node would never make its replicas. So members admit
  nobody until the directory lists every founding range.
- **A lone seed** has no other seed to tell it that the cluster lives. It listens for 1.5 s first.
  Its old peers' frames, though addressed to its old identity, give it someone to apply to. That
  is a second line of defence only; production takes `founders` out after the first start.

A wiped node takes over its name, which proves that the old identity is dead, so repair starts at
once instead of after 30 s. It is not ready until that is done, or a rolling wipe would take a
majority. The old identity is not banned: if its disk is restored, it takes the name back.

## What is replicated

Members, descriptors and a few settings go through the directory's log. Loads and liveness do not:
they are stale in seconds, and a new leader has them again within one round of reports.

Ranges only split, so a range's first position never changes. The index of descriptors is therefore a
sorted map from that position, with no intervals to cut. Merging would end this.

Tokens and pins must be on every node without 3,000 nodes fetching them from one. Each node tells its
peers which version it has, and fetches a newer one from whoever mentions it.

## Keeping its work level

| What would grow | What was done |
|---|---|
| Reports | The interval stretches so that about 400 arrive each second. Repair does not wait for them, because leaders hear their own followers. |
| Replies | A bulletin has twelve sampled nodes, never the member list. |
| Connections | Above 64 nodes, each 64 report through one relay. Every node passes directory calls on anyway, so a relay is only an address in the bulletin. |
| Routes and addresses on each node | Caches of 4,096 and 2,048, filled on demand in pages of 128. |

The directory's own state, and the convener's work while a cluster is founded, do grow with the
cluster.

A simulated cluster of 1,000 nodes showed the busiest node exchanging frames with 780 others in ten
idle seconds, and 357 under load. Reading for the cause found four faults: a node that joined since
the last survey got no relay; a relay timed out at the same instant as its caller, who blamed it; a
blamed relay was never tried again; and every bulletin named the lightest node, so all made it offers.
After these the busiest of 3,000 had 69 contacts. Real machines and real clients then swamped it all
the same, and relays now answer look-ups themselves; see [fleet.md](fleet.md).

## With the directory down

Splits, failovers, escrow messages, leader balancing and repair among peers use nothing of it. Routes
come from any surviving replica, or else from peers; up to 512 ranges, every node keeps them all.
What waits is joining, draining, removing, tokens and pins.

`status` is most needed when the directory has no leader, and then reports may not meet in one place.
So the asked node then questions its peers itself.

The simulation found a node that came back with an old address for the directory, shared no range
with anyone, and was its own only seed. It could reach nobody. The directory now reminds one absent
member a second where it is.
