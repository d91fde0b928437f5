# Plans

## The problem

A gateway that sold plans had to keep them in its own database and send one PUT for each limit. Racing changes left 8 of 100 customers on a mixture of two plans.

## One step

A workspace's plan, anchor, suspension and deletion are part of its `LimitSet`. Holders adopt only whole sets, and a change is acknowledged once a census shows that all have it. So nothing new was needed to make a change atomic.
`Transition` works out what a change does, and the leader, apply and a restore all use it.

## Where plans live

| Option | Why it lost or won |
|---|---|
| The directory's shared settings | Each node has a copy, but it may be stale, so a PUT just after an edit could get the old plan. It would also need its own path in the binary protocol and in backups. |
| A table in the directory, read afresh | It is exact, but needs those same paths. |
| **A part of one range's ledger** | Routing, tickets, replays, images and restores work as they are. |

Leaders read a plan through that range's log and cache nothing. All calls that arrive during one question share the next.
The price is that a call on an unknown workspace gets `busy`, and not `no_limit`, while that range has no leader.

An apply walks the keyspace and logs only its end. It has one race: a leader reads version 3, the apply of version 4 passes, and the leader then logs version 3.
So an apply's first step makes a range ask again, and its scan waits for the log.

## A new anchor

The new period must lose the old `used + held`, which no range of a split workspace knows.
One design starts the new period at 0 and raises it after a census. Every denial, read and backup would then have to know that state.
Instead, home gathers the old budget first and answers `busy` until it is exact. A claim on the old limit that arrives afterwards is sent back.

Taking off only the old period's own usage is not enough. Two changes in a row would reset it, and a return to the first anchor would count it twice. `Adjustments.takenOver` has the rule.

## Deleted limits and purges

Records, holds and messages name limits by index. Giving an index to a new limit would let a late report of transfer totals make budget, so none is reused.
The bound rose from 512 to 8,192 instead, and a workspace's share of memory bounds it too.
A purged workspace in one range is removed. A split one keeps its indexes and names, since its holders cannot all forget it in one step.

Subjects' rows were at first dropped in the purge's own command, which held up their range. Each holder's account now has a cursor, and its leader logs steps of 1,000 rows.
Leaving the rows to go stale was no option: a lifetime counter never does, and a removed workspace's successor would read it as its own. So the account stays until its last step.
On three real nodes with their clocks put ahead, two workspaces of 20,000 subjects each were purged, one of them split. A node's state fell from 3.96 to 0.59 MB.

## Figures

`bench/sign-ups` makes these. Three nodes and the callers shared three cores of a crowded machine, whose load average was at times over 100.

| For 100,000 workspaces with three limits | Target | First run | Without the sorting below |
|---|--:|--:|--:|
| Their first charges | 10 s | 24.8 s | 19.6 s |
| Their export | 10 s | 20.9 s | 18.3 s |
| Counted against the state budget, each | 4 KB | 3,513 bytes | 3,513 bytes |
| Live heap, each, in its first periods and with its keys | | 2,428 bytes | 2,415 bytes |

So both times miss their targets here. They have not been measured on a quiet machine, and nor has the cost to a plain charge, which is two more tests of a flag.

The 10 KB that a workspace counted was mostly room kept for 40 past periods of each limit, at 44 bytes each.
Past periods are now columns that take only the bits which tell their numbers apart. Delta coding would be about as small, but reads of history need random access.
Remembered changes are kept encoded, and a plan's workspaces share its names.

A third of the time of a sign-up went to sorting a page of accounts, only to count those with one hash.
An export made one HTTP call for each workspace. `POST /v1/usage` now reads hundreds in one.

## The export

I expected the nodes to be slow. The command itself took 15 s of CPU, and about half of that went to testing 1.5 million cells with eight patterns each.

| Change | The command's CPU, on two crowded cores, one run each |
|---|--:|
| None | 14.8 s |
| Each distinct text is tested once | 8.0 s |
| Rows share their field names and texts | 7.2 s |

On a quiet machine of 32 cores, `bench/sign-ups` ran three times in turn. The export took 21.6, 16.3 and 17.9 s at `68a66317`, and 9.4, 8.6 and 7.9 s at `85f19267`. The first charges took 4.2 to 4.7 s on the latter.

The serial collector still took 2 s. On 12 quiet cores, three runs in turn took 6.8 to 7.4 s with it, 6.0 to 6.4 s with a larger young generation, and 5.3 to 5.6 s with the parallel one, which `export` now uses.
The optimizing compiler saved half a second in one run, for 2 s more CPU.

The aim of 2 s is missed. Listing, reading and writing the CSV still follow one another, and the last is on one thread.
