# The seeds of 0.7.0

These hunts ran after the large fixes of holds, wallets and restores, all with `--lanes 0.4`. A seed repeats its run only on the build that found it.

| Commit | Seeds | Failed |
|---|---|---|
| `eaeaf9e4` | 2,000 from 100,000, and 2,000 from 200,000 | 4 |
| `2a33c035` | 2,000 from 102,000 | 4 |
| `21438b6c` | 2,000 from 104,000 | 5 |

That is 13 of 8,000, and far fewer seeds than the 50,000 that a release should have. Seven of the 13 were stalls. The fixes below came after these commits, and so did other fixes of holds and wallets.
On `88fe951c`, which has the fixes below, 250 seeds from 210,000 ran, and none failed.

## Faults of the product

| Seeds | What happened | State |
|---|---|---|
| 101029, 101895 | [A restored record took a charge's room](bugs/restored-record-takes-a-charges-room.md) | Fixed |
| 201429 | [A salvaged window lacked its keys](bugs/salvaged-window-lacks-keys.md) | The restore now names it |
| 103537 | [A node moved during a change of lanes](bugs/moved-node-amid-a-lane-change.md) | Fixed |
| 104182 | [Bursts kept a range's waits short](bugs/bursts-keep-waits-short.md) | Fixed |
| 105389 | [A far node slowed a split workspace](bugs/far-node-slows-split-grants.md) | Open |
| 103967 | A period waited to turn final for holds of the next one | [Fixed](bugs/spent-size-delays-final.md) |
| 105097, 105826 | Empty periods went wrong where nodes' zone tables differed | [Open leads](open-leads.md#bills) |

## Where the simulation asks too much

All four have been [mended since](seeds-of-0.8.md#where-the-simulation-asked-too-much).

- In seed 201123, a lost node left two hosts, and one of them restarted with a wrong clock. That node has [no time](../core/cluster.md#time) until its clock is put right, as `status` advised. The simulated operator sets no clocks.
- In seed 105379, a host with three nodes leapt by 147 s, and its time of day was then set back. A step must last as long as it is large, but the simulation waits for 60 s.
- In seed 102529, the simulation meant to cut the power at both ends of its own move. Another node's move to the same machine had won the race, so it cut off two of the three new voters.
- In seed 103833, a single node was paused for 5 s, and said `healthy` as it woke. The check seems to have counted the pause as still going on.

## Older seeds

- Seed 21312 of `be33916d` had been put down to the audit, but the audit was right. A limit for each subject was replaced and put back, and the size of its replacement repaid its overage. Commit `b2e59531` had fixed that since. `SubjectsTest.theSizeOfAReplacementThatCountedFromZeroRepaysNoOverage` fails on the old commit.
- Seed 23414 of `ab1cfd27` is [fixed](bugs/directory-leader-without-time-blocks-repair.md).
