# Sudden load, and the drills

## The problem

The drills `hot`, `split`, `grow` and `roll` missed their steps, and a workspace that appeared at 300,000 requests a second had once waited 21 s on 24 servers.

## Causes

| Finding | Evidence | Change |
|---|---|---|
| Like machines measure unlike prices, and a light node looks dearer | Eight nodes on one machine told 1.02 to 1.53, and led 4,000 to 25,000 requests a second | A node tells the mean price if that is within 30% of its own |
| Any measured price widened the tolerated gap in stored load to 74% | `split` came to rest with 31,000 to 66,000 | The allowance is only as wide as the prices differ |
| A range's work was capped at 62 frames for each caller, though no node paces so few | From the code: with 16 callers, 3,200 requests weighed little more than 1,000 | The cap begins at 10,000 frames |
| Slices of a workspace that had just turned hot waited 0.5 s for a handover and 3 s for a copy | `hot` had 8 ranges on 2 leaders after 5 s | A split for sudden load spreads at once |
| A larger such workspace was cut one slice at a time, as if its leader could carry it | 2, 2, 6 and 16 ranges in its first four seconds, with an I/O thread at 83 to 95% | It is cut at once, and its copies are hurried |
| `roll` spent over half of its load on restarts | | See [the restart](start-up.md) |

## What the price's allowance costs

On 24 simulated machines that really are unequal and nearly full, the worst second after a split was:

| Allowance | Worst second, ms |
|---|--:|
| None, 10 seeds | 110 to 120 |
| 15%, 7 seeds | 110 to 160 |
| 30%, 5 seeds | 110 to 202, and one failure of `FullFleetTest` on an earlier base |
| **30%, ending as the I/O threads fill**, 3 seeds | 110 to 117 |

We first pulled prices towards their median. They then gathered at the upper edges of their allowances, and the quicker half stayed apart. The mean converges to one price if there is one that all can accept.

## Results

On a quiet 32-core VM, **one run each**. The new build was a trial with the first three changes, the median, and an earlier form of the fourth.

| | `62d9cf90` | Trial |
|---|---|---|
| `hot` | Missed the spread | Passed: spread in 2 s, and even 9 s later. Its hot workspaces' worst second rose from 13 to 39 ms |
| `split` | Never even | Passed: even after 23 s, with 4 s to spare |
| `sudden-workspace` on 8 nodes, cut to 30 s with shorter holds: normal again; worst second | 5 s; 403 ms | 4 s; 1,081 ms |

The final rules then ran once on such a VM, with all else that 0.6.0 has. `grow` and `roll` shared it with each other. Every audit was clean, and nothing was undecided.

| Drill | `62d9cf90` | `5e9eeb4e` | The worst second before and after, ms |
|---|---|---|--:|
| `hot` | Missed the spread | Passed: spread in 2 s, and even 9 s later | 13; 53 |
| `split` | Never even, in the run above | Passed: even after 12 s | 229; 422 |
| `grow` | Never even | Passed: even after 40 s | 245, before any of its faults; 3,375 |
| `roll` | Its restarts outlasted the load | **Never even** | 120; 1,081 |

Neither the failure of `roll` nor the longer worst seconds were traced. The sudden workspace has not run with the final rules.

The 21 s on separate servers was not reproduced. In the model of 24 machines, 480,000 calls a second had 11 to 18 leaders within 2 s, but a slow leader or one of the first followers kept a backlog for up to 16 s, since a backlog is no part of a node's fullness.

## The drills again

**Wrong guess:** that lanes had slowed `roll`. Five nodes on 32 cores run one lane each. The drill is a race with its own 60 s of load.
On 12 cores its restarts took 38.5 s, the load was even 10.5 s later, and the last check then came after the load had ended. Beside `grow`, its restarts were probably as slow.

| Run alone | Outcome | Worst second, ms |
|---|---|--:|
| `roll` on a 32-core VM | Passed: the restarts took 32.5 s, and it was even 4.5 s later | 23 |
| `roll` on 12 cores, twice | Passed: 35.7 and 37.3 s, then 4.0 and 4.6 s. That leaves only 3 to 5 s to spare | 136; 150 |
| `hot` on 12 cores | Passed: spread in 1.4 s, and even 5.4 s later | 80 |
| `split` on a 32-core VM | Passed: even after 6.9 s | 64 |
| `grow` on 12 cores | Passed: even after 31 s | 2,425 |

`grow`'s worst seconds come while nine new JVMs rehearse on the same cores; its fullest decision thread then waited for a core for up to 91% of the time. On 32 cores its first three nodes do run lanes, and that was not run again.
