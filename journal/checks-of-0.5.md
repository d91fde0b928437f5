# What has been run on 0.5.0

All of it on one machine of 32 cores, mostly crowded, and by models. None of it is on the final build.

## The testers' scripts

| Scripts | Build | Result |
|---|---|---|
| 99, nearly all of faults that had been fixed | 9f0ff42e | 98 right. `rebuild-is-slow-by-range` took 60 s, just over its limit |
| 94: those fixed since, and those that 0.4.0 passes | fb91bebb | 92 right. `charged-after-no-limit` timed out in its set-up, and was right in two more runs. `restore-bills-overage-after-plan-change` is now refused, since `--limits` has no times, and is right with `--accept-guesses` |

Six of these ran as [adapted copies](changed-tests.md). Rerunning those that 0.4.0 passes found two new faults: [async-head-of-line](bugs/async-head-of-line.md) and [tz-update-breaks-next-month](bugs/tz-update-breaks-next-month.md).

## Simulated

- 2,000 seeds from 66,001,000 at fb91bebb: one failed, for want of [an excuse](changed-tests.md) that has been put back.
- 3,000 new histories of `RestoreDifferentialTest`, from seed 7000, each restored twice: no row differed unnamed. A fifth of the rows were named.
- `FleetFaultsTest` and `ScaleTest` with 600 nodes at 5ee7f0c4: no range stayed without a leader.

## Drills

At 943e272b. Every audit was clean.

| Drill | Result |
|---|---|
| `directory`, `failover`; `retry-storm` and `last-drop` on 8 nodes | Complete, with nothing undecided |
| `grow`, `split` | The load was not even within 60 s. Nor is it on 0.4.0 |
| `hot` | A hot workspace had two leaders after 5 s, and not three. So it has on 0.4.0 |
| `roll` | The restarts took 40 s, so the load ended before the last step. They took 32 s at 270a3d8e, where it passed. Not traced |
| `disks`, `idle` | Not run |
