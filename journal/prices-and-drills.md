# When a price may unbalance a cluster

## The problem

The drills `hot` and `grow` ask that no node be over 25% from the mean, and still failed after [stale prices faded](bugs/stale-price-keeps-a-node-idle.md).
A model logged each node's load, price and tolerated gaps on an otherwise empty machine of 32 cores, and then rebuilt each failure in `BusyFleet`.

## What the runs showed

| Finding | Evidence |
|---|---|
| Like machines tell unlike prices while their code warms | They fall in steps of a fifth, each at its own time. Eight nodes told 1.55 to 2.02 |
| Any such spread widened every gap | A copy then needed 50 to 60% of the mean. One run of `hot` rested with 10,000 to 17,300 led, and another with 27,000 to 49,000 stored |
| Two thirds of one workspace can stick on a node | With equal prices, `grow` rested with 2,952 on one node around a mean of 2,122. Each third was too heavy for any taker, and too light to be cut. The model gave 2,927 to 2,987 |
| Balancing undid the deal of thirds | In 9 of 20 modelled runs a workspace was back on two leaders until its next cut, 3 s later. No real run on the empty machine showed this |

## The options

The model has the load of `hot` on eight like machines that take themselves for full, and whose prices fall. A run passes as the drill does.

| Change | Passed, of 10 |
|---|--:|
| None | 5 |
| Cut a hot slice at half the usual limit | 5 |
| A follower's gap widens only as far as its range's voters lead more | 3. The stored load was even in all ten, but the leads were not |
| Both | 7 |
| No allowance for drift for 12 s after the load has leapt | 6 |
| That, and the finer cut | 7 |
| **That, and the narrower gap for followers** | 10 |

The first form dropped the allowance after any rise of 15%. That would cover a whole ramp and every backlog, where copies do harm, so it needs a leap to 2.5 times.

Under a light load a price is least exact and matters least. On twelve machines whose prices differ by up to three times, one run of three stayed uneven.

| Change | Result |
|---|---|
| Tell the mean price while the machine would have room at its own | All three were even. But nothing pulled the mean towards the truth, so it stayed at 1 until the load rose. `hot` then made 23 to 47 copies in place of 16 to 20 |
| **Tell a part of the difference, which grows with the square of the busiest node's work** | All three were even, and `hot` made 16 to 34 copies |

Stuck slices are now cut, and were even in three runs of three in place of none. Cutting lighter ones too gained nothing. A hot third is no longer handed to a node that leads another, and with two forms of that rule 19 of 20 runs kept three leaders throughout. In the other a copy joined two, after three seconds.

## On real processes

Each drill ran alone, with no option but a debug log, once on each build. Every audit was clean, and nothing was undecided.

| Drill | Before | With the changes to prices and gaps |
|---|---|---|
| `hot` | **Failed:** even only after its load had ended | Passed: even after 9 s |
| `split` | Passed: even after 10 s | Passed: 7 s |
| `grow` | Passed: even after 27 s | **Failed,** by the two thirds on one node |

The rules for thirds then ran in turn with the build before them, once each. `roll` and `failover` shared the machine, and so did `hot` and `directory`. Every audit found no violation, and nothing was undecided.

| Drill | Without the rules for thirds | With them |
|---|---|---|
| `grow` | Passed: even after 19 s | Passed: 17 s |
| `hot` | **Failed:** never even | Passed: even after 4.5 s |
| `roll`, `directory` | Passed | Passed |
| `failover` | **Failed:** its first restart took 34 s, which was not traced | Passed |

`disks` passed on five cores of a shared machine. `idle` did not run.

**Wrong guess: that prices made `grow` fail.** With two cores for each node, and beside `hot`, it became even in all of six runs, after 17 to 36 s. The first rule for light loads did not change that time. `hot` failed two of those six.

## What it costs, and what is left

- A slow machine in a nearly idle cluster leads a full share. One that stalls still steps aside.
- Nodes that take themselves for full still lead by their prices. In one modelled run of twelve those had drifted 28% apart, and a node led 28% less than the mean.
