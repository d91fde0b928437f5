# What has been run on 0.5.0

All of it on one machine of 32 cores, mostly crowded, and by models.

## On the release's code, 7a4aac2c

| Check | Result |
|---|---|
| `./tallyhall test`, with every released format and the rolling upgrade | Passed |
| `./tallyhall dev` and the README's calls, from a fresh clone | Right |
| A tester's own load and checker: 313,382 attempts on 112,287 keys, with TLS and faults | No wrong answer. It flagged one recovery of 64 s, on a crowded machine |
| 181 of the 193 scripts, 14 at once | 176 right. `no-way-back` is open. `small-clock-steps-skip-probation` and `charged-after-no-limit` failed their set-up. `rebuild-is-slow-by-range` (149 s) and `many-ranges-slow-return` were too slow, and were not run on a quiet machine |
| 13,000 seeds from 66,168,000 | [Nine failed](last-seeds.md). Of 32,000 from 66,136,000 on the builds just before, 15 did |
| `hot-split` on 8 nodes | [Clean](cost-of-0.5.md) |

At 53d2faf6, 189 of all 193 scripts were right: `no-way-back` and `many-ranges-slow-return` failed, and two did not get through their set-up.
At aa36ca3b, 175 of 177 were: `no-way-back` failed, and `rebuild-is-slow-by-range` took 61 s.

## The testers' scripts

| Scripts | Build | Result |
|---|---|---|
| 99, nearly all of faults that had been fixed | 9f0ff42e | 98 right. `rebuild-is-slow-by-range` took 60 s, just over its limit |
| 94: those fixed since, and those that 0.4.0 passes | fb91bebb | 92 right. `charged-after-no-limit` timed out in its set-up, and was right in two more runs. `restore-bills-overage-after-plan-change` is now refused, since `--limits` has no times, and is right with `--accept-guesses` |
| 163, in the order of their names; the last 30 or so were not run | 05f26612 | 151 right. `no-way-back` is open. Eight ask for steps that the manual has changed, and have [adapted copies](changed-tests.md) or options. `slow-leader-never-hands-over` failed its set-up, and `out-of-heap` and `full-disk-keeps-expired-keys` were cut off after 10 minutes; those three were not run again |
| Those last 30 and the three | d706e9de | Right, but for `slow-peer-election`, whose last row took 19 s against 15 on shared cores, and `vouch-revives-replaced-original`, which has an adapted copy. `slow-leader-never-hands-over` failed its set-up again, and was right in a third run |
| 192 of 193 | 76c5cda0 | 180 right. `no-way-back` and `slow-peer-election` (21 s) are open. Nine have adapted copies or options, which were not run again, and `slow-leader-never-hands-over` failed its set-up |
| Those nine, adapted anew by a model that had not written their fixes | 5c89bd56 | All right. On 0.4.0 five show their fault, the two of `export` lack their options, and `restore-bills-overage-after-plan-change` is right. So is `growth-waits-for-absent-seed`, whose copy asks for [another answer](bugs/growth-waits-for-absent-seed.md) than the original |
| Those nine and `slow-leader-never-hands-over`, adapted again by another model | 34ba7405 | Eight right. Two could not be set up, for [a new fault](bugs/vouch-never-reaches-moved-node.md), and are right with its fix. The five about lost keys show their fault on 0.4.0 |

Of the first two rows, six ran as [adapted copies](changed-tests.md). Rerunning those that 0.4.0 passes found two new faults: [async-head-of-line](bugs/async-head-of-line.md) and [tz-update-breaks-next-month](bugs/tz-update-breaks-next-month.md).

## Simulated

- 2,000 seeds from 66,001,000 at fb91bebb: one failed, for want of [an excuse](changed-tests.md) that has been put back.
- 7,500 seeds between 66,003,000 and 66,016,000, on five builds from 14969798 to 59fd051b. Twelve failed, most on the new checks of `status` and readiness. One wrong stamp is fixed, and so is [early readiness](bugs/ready-after-a-missed-promotion.md). Five failures were not replayed after their fixes.
- 9,400 seeds from 66,017,000 on nine builds, and 4,500 from 66,100,000 on two: twelve failed, and each was traced to a fault that is fixed or listed, or to a [check](changed-tests.md) that was changed. Then 3,000 from 66,110,000 at 9ea20e6a: five failed. Three were faults of `status`, now fixed, and [two were false forks](bugs/open-seeds.md), whose seeds now pass.
- About 60,000 more differential histories gave six unnamed differences, all fixed; the last 16,500 gave none.
- 3,000 new histories of `RestoreDifferentialTest`, from seed 7000, each restored twice: no row differed unnamed. A fifth of the rows were named.
- `FleetFaultsTest` and `ScaleTest` with 600 nodes at 5ee7f0c4: no range stayed without a leader.

## Drills

At 943e272b. Every audit was clean.

| Drill | Result |
|---|---|
| `directory`, `failover`; `retry-storm` and `last-drop` on 8 nodes | Complete, with nothing undecided |
| `grow`, `split` | The load was not even within 60 s. Nor is it on 0.4.0 |
| `hot` | A hot workspace had two leaders after 5 s, and not three. So it has on 0.4.0 |
| `roll` | The restarts took 40 s, so the load ended before the last step |
| `disks`, `idle` | Not run |

At 05f26612 on a quiet machine, `directory`, `failover`, `retry-storm` and `last-drop` were complete again. Of three runs each at 3deb9c32, `roll` and `split` passed once and `hot` never; on 0.4.0 none passed.
The restarts of `roll` took 33 to 35 s, against 37 on 0.4.0.
