# Merging cold ranges

Until 0.6.0 ranges only split. A sleeping range costs little, but it keeps its memory, is recovered at each restart, and widens every census of its workspace.
Hot spots that wander leave such ranges behind for good: in `workloads/variants/wandering.json`, 24 ranges become about 160 within two minutes.

The merge has three steps. Both ranges are brought to the same nodes and one leader. The right one logs a **seal**. The left one logs one entry that has the right one's whole image.
[The core's README](../core/README.md#one-merge) has the details. This page says why.

## How a sealed range gets out

| Option | Verdict |
|---|---|
| The seal times out | Two ranges serve one position. `merge.pml` finds it, and so does the simulation, at seed 74 with `seal-ends-on-its-own`. |
| The left range logs `Prepare`, and later `Merge` or `Abort` | Right, but it adds an entry and a state that every split and move of the left range must respect. |
| The seal names the left range's generation | Chosen. Any split or move of the left range voids the merge by itself, and calling it off is one more generation. |

The hard part is to learn that a merge is void. "The left range is at a later generation and still ends at my first position" is not enough: it may have absorbed
this range and been split at the same place again, while a cut-off replica of the old range lingers. `merge.pml` has that as a failing variant.
A list of all absorbed groups would answer it, but grows for ever. So each range remembers its last merge as of when the cut at its end was made, which names the cut in one number.

## What the entry carries

Each node could join its own two replicas, and the entry would be tiny. But an old disk may have an earlier state of the right range, and would then apply another merge than its peers.
So the entry has the image, and a range whose image is over 1 MiB is not absorbed. Key records are not in it: they are stored by position, so they are already in place.
The leader waits until every voter has the seal, and a replica that turns out to lack it marks those records as lost and fetches them.

## Who absorbs a holder

The first design let any two slices of a workspace merge. The survivor would report the absorbed holder's last totals, and home would log `Retire` to recover what was in transit.
Until then the pool is not exact, so every denial, cut and census needs a rule for that time.

We let only home absorb a holder. One entry then has both ends of every transfer, and nothing is left in transit. The price is that slices merge one at a time, and stop at the first that home cannot take.

## The two traps

A later split makes the same cut again.

- **A late message of the old holder.** Holders' names include their birth, so the new holder is not credited with the old one's gifts. That was not enough: home must also refuse the old holder's late claims and returns. `AbsorbedHolders` does so by a reach and a birth, without a list of names.
- **A reader that spans both.** It counts home before the merge and the new, empty slice after the split, so usage falls. A merge ends its leader's censuses. History reads and backups compare a count of merges, and start that workspace again.
  We first believed that the order of such a reader did not matter. The model failed until it read home first.

## Operators' splits

An operator splits ahead of a launch, so those ranges are cold by design. Merging them after an hour would undo the order, and any longer time is a guess at the launch.
They are kept until the operator asks for one range. We first stored that wish while the split was under way, which delayed new routes in 31 of 60 seeds of `RouteAnnouncementTest`. Stored before the split, it delays none.

## What the simulation found

Two runs of 400 seeds made 7,356 merges and called off 446. Two seeds failed, neither through a merge. Before and after those runs, seeds found these faults of ours:

- The table of lanes kept the lane of an absorbed range.
- A founder's readiness counted ranges, and waited for ever once there were fewer.
- A node that lacked records handed a range over to fetch them, and took the lead back to merge it, for ever.

Three planted bugs are caught by seeds 42, 74 and 106. Two others were missed by 150 seeds. One, `merge-trusts-a-lagging-neighbour`, is caught by `AbsorptionTest`, which we wrote for it.
The other sends a follower that is behind a merge only the newer records. `AbsorptionTest` catches it too, since we gave the absorbed range 5,000 keys. With 20 keys nothing was lost, probably because their file was merged into a newer one.

## On real processes

We ran `experiments/merges.py 10 PORT --scale 0.1` once, with six nodes on three cores of a crowded machine, and ranges that count as cold after 10 s.
Twelve hot spots took 24 ranges to 158. After 263 merges there were 24 again, as in a fresh cluster; the goal was at most 1.25 times that. The audit of 458,941 keys found no violation and no wrong denial.

The last merge came 115 s after the heat ended. We had expected half of that, and two earlier runs of 170 s or less ended with 47 and 62 ranges that were still merging.

Once the heat had ended, the steady load's p99 was 21 ms in the median second with merges, and 16 ms in one without. The worst seconds had 64 and 67 ms.
That machine was too crowded for these to be more than a hint. The cost on a quiet one has not been measured to the end.
