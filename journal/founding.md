# Founding is a deliberate act

## The problem

A node founded a cluster whenever its settings allowed it and its folder was empty. Both are easy to get by accident.
With `TALLYHALL_SEED` for `TALLYHALL_SEEDS`, a fourth node founded a cluster of its own and charged a used key again.
The shipped settings had `founders=3`, so three wiped machines founded an empty cluster at the old addresses. A founding could also
[stall for good](bugs/founding-wedged-by-one-lost-disk.md) if its only seed lost its disk, or [shut out a founder](bugs/older-founder-refused.md) of the last release.

## Who gives the order

| Option | Why not, or why |
|---|---|
| Refuse unknown variables, and no more | A `seeds` line that is left out founds just as well. It is built too, as a check of input |
| `founders` only as a flag | A container's arguments outlast its disk as a file does |
| An offline command that marks the folder | In a container it becomes a step of every start. It also needs the service's file rights, and the mark survives in an image |
| A call to a running node, kept nowhere | **Chosen.** Nothing that a machine stores can repeat it, and the answer can say what is missing |

The order rides on the node's applications, only while the call lasts. A single cluster needs its own word, `--single`, because that choice is for life.

Tests and `dev` start clusters by the hundred, so `--founders` as a flag still founds, on loopback or with `--testing`. Neither fits a deployment of several machines.
The commands in `cluster.json` leave it out, except for a lone node, which has nothing to rejoin. As a setting, `founders` only says how many to wait for, so old files stay valid.

Kubernetes sets `TALLYHALL_PORT` and the like for any service whose name begins so. They are known by their shape. `TALLYHALL_HTTP_PORT=8000` is refused, since its value is no URL.

## Where the plan is kept

The first seed used to keep the plan, hand copies to other seeds, and give up waiting for those after 10 s. With three founders, one that was told passed its own part on.
`Charter` replaces all three. A node takes one plan at most, and acts on it once a majority of its keepers has stored it.
Every holder offers it to the keepers and seeds until the founding ends, so whoever is left finishes it.

| Keepers | Bytes from the first seed, for 2,550 founders at about 250 bytes each |
|---|---|
| A majority of all founders | 800 MB |
| The first nine of the ring, and the seeds | 8 MB |

Both figures are reckoned. Up to nine founders the two are the same.

Not counting the first seed's own copy would make two plans at once impossible even with delayed applications and a second order. But three founders would then need all three disks, which is the stall again.

Founders must have one release: the first to be listed sets the format, which never falls.

## Evidence

`BootstrapTest.aFoundingEndsWheneverItsOnlySeedLosesItsDisk` wipes the only seed at nine instants, for 3, 5, 9 and 20 founders. `InitTest` and `InitCommandTest` wipe every disk, the second on real processes.

## What remains

- Nodes on loopback that are always started with the flag found again once all their disks are wiped.
- If most keepers lose their disks after one has stored the plan and before it is in force, all must start on empty folders. Nothing has been decided by then.
