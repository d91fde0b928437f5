# The upgrade's check failed once, and the cause is not known

At `d45ad635d`, CI failed in the history check of the upgrade from 0.8.0. Only the foot of its table was kept. Every row from `shortfall` on was whole, so the breach was in P1 to P9 or one of the eight rows after them. A model looked for it for over an hour, and **did not reproduce it**. It may have been a wrong answer.

## What was run

In all, 44 runs of that check passed at that commit, and three at later ones. Two more failed only because cold ranges did not merge.

| Kind of run | Why | Result |
|---|---|---|
| Six with three lanes, and nine with one as in CI, at loads of 90 to 180 | CI is crowded | Passed, at up to three times the usual length |
| Quick ones, with the periods' ends at other steps and an hour ending mid-run | The counts that were kept fit a quick machine | Passed |
| All disks slow for up to 1.2 s, or nodes stopped for up to 1.3 s, every few seconds | CI shares its disk and cores | Passed |
| Single threads held up at random in their system calls, with data in memory | The simulation has no real threads | Passed |
| Two with three times the callers | More calls in flight | No other row broke, but the runs ended when the cold ranges did not merge |

## What was ruled out

- **The releases apply format 8 alike.** A patched 0.8.0 wrote down every entry, split and merge, in 12 simulated seeds and in one run of this check. Both releases then replayed them, and outcomes, records and images were compared byte for byte after each of 363,000 steps. One step differed, in which 0.8.0 throws and 0.9.0 goes on.
- **P8 and `Retry-After` have room.** Two kept histories still pass with 20 ms of grace for an expiry, and none for a shared reading.
- **Boot notes** are not evicted within a run, and this machine's clock did not step.

## What is left

- **The cap on `marks`.** At most 53 requests may be marked because their node resent them. Most runs had 2 to 28, and one with stalled threads had 36. A right product can pass the cap if it stalls often enough. We found no rule without a cap that is as strict, so it stays.
- **Calls before the first step.** Many such resends take under 0.2 s, so they seem to follow handovers, which leaders also make by themselves. The checker believes a quick resend only near a step, and the callers begin a second before the first. In 18 starts no resend fell into that second, so this was probably not the cause. We had the load begin with the first step, and took that back, since another model pointed out that nothing had shown the check to be wrong.
- **A rare fault** in either release.

## Ranges that do not merge

In both runs with more callers, the ranges that stayed were led by the node of 0.8.0. An overloaded node neither begins a merge nor agrees to one, which seems to be the cause, though no figure of that node was kept. A change in 0.9.0 could not make the old node agree. With the check's own load, all runs merged, also at a load of 180.

## What changed

A failing check now ends with the first breach of each promise, its requests and the step that it followed. `./tallyhall test` repeats those lines last. So the next failure will name its cause.
