# A month's end

## The problem

With 13,800 workspaces of seven limits, charges waited 455 to 1,121 ms just after a month's end. The aim is that with 40,000, and with alerts, credit and rollover, that second's p99 stays within twice the usual. **It is not met.** A collapse has become a bump.

`bench/month-end/run` gives 40,000 workspaces seven monthly limits, of which one has alerts, one rolls over and one has credit. It sends 10,000 charges a second on all seven, evenly over the workspaces, which is the worst case.
Three nodes, the generator and the webhook shared ten cores of a crowded machine. Before the end, each decision thread was about 40% busy.

## The cause

Each workspace needs seven periods opened, two wallets advanced, and an alert raised and forgotten. That costs every replica some tenths of a millisecond, and so 10 s or more in all. It fell due at once, in three ways.

| Work | When it was logged |
|---|---|
| The next periods | With the first call in the last second or after it, so for 9,000 workspaces a second |
| The wallets' events | Ahead of each such call, though it needed none of them |
| Everything else | As fast as the log took it: 256 workspaces and 512 looks for each range at a time |

## The rule

**A call waits only for the work that its answer depends on, and the rest goes one workspace to a turn.**

- A call opens the next period from an instant that the workspace's hash picks in the last minute, or the last sixteenth of a short period. That needs no index and no sweep, and idle workspaces still cost nothing. Workspaces that miss their instant are those with few calls, so at most about a sixtieth of them come in each second after the end.
- A charge or reserve that the sizes pay for goes ahead of its wallets, as it already could in a split workspace. Any other call, a claim and an expired hold have their workspace's events logged at once.
- A lane logs one other workspace in a turn, and in a millisecond at most.

No logged command has changed, so this needs no new format.

## Measured

One run each. The changes of the last two rows were not timed apart.

| Build | Usual p99 | The p99 of the first seconds | Later | Alerts after 20 s |
|---|--:|---|---|--:|
| Before | 7.7 ms | Over 1% undecided in each of 16 s | 8 to 11 s | All, by 21.5 s |
| Early periods, charges ahead of wallets, and one chore each 1.5 ms with 16 saved up | 12 ms | 1,170 and 1,674 ms, and then undecided for 13 s | 8 to 10 s | 39,268, by 27 s |
| One chore in a turn, a quicker search for a limit's wallet, and a month's end in the rehearsal | 9.2 ms | 204, 182, 58, 82 and 82 ms | 22 to 47 ms | 16,571 |
| The same at 5,000 charges a second, on a busier machine | 18 ms | 365, 256, 161, 52 and 110 ms | 12 to 37 ms | 22,226 |

The price is that the last alerts come later: after about 50 s on these three nodes, if that rate lasts.

## A wrong guess

A fixed pace seemed enough, since a chore should take a tenth of its interval. But each node applies the chores of all three leaders, and cold code is several times slower. The threads filled up, and a pace by the clock alone kept them full.
Counting turns slows the chores exactly when a lane falls behind, with no measure of load.

## What stands in the way

- The first seconds are no better at half the load, and the compilers are busy in them. That points to code that has not been compiled. The rehearsal ends the month of only 48 workspaces, which links that code but cannot make it hot.
- A chore is slow for what it does. Every command on an account measures the whole account and reviews its alerts, so a month's end does that about ten times for each workspace.
- The commit of a hold from before the end needs its wallet's events, and so does a workspace that lives on credit alone. The benchmark has neither. Many of those would fall due in the first seconds, whatever the pace.
