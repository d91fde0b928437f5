# Simulation

## The problem

The Raft core, the log, the record store and the escrow protocol are all new, and their worst bugs
need three or four rare events within a millisecond. Real processes meet perhaps one fault a second,
and a failure cannot be run again. Two earlier results said what to expect: a well-tested Raft library
lost acknowledged entries only during moves, and in the escrow model a debit-after-credit bug failed
just 33 seeds of 1,000. So runs had to be many, short, repeatable, and of the production classes.

## Choices

**Attempts are recorded at the node, not at the caller.** A caller's history has one long interval per
call, and loses every answer that the network drops. At the node each attempt has its own short
interval and its own answer, so "this attempt was `busy`, and no other could have charged" is a check
and not a guess. Calls are recorded too, only to see that the router hides no attempt in doubt.

**Bounds, not a search for a linearization.** P7 and P8 are weaker than linearizability on purpose (a
census is not one instant), so a general checker would reject right histories. Instead each allowed
key has instants between which it surely, and possibly, counted. That gives the least and the most
that a period's figures can have been in any interval. The bounds are exact when nothing is in flight,
and every key is followed to its outcome before the history is judged. `bench` uses
[the same rules](client-side-audit.md#one-set-of-rules).

**Replicas are watched through a wrapper.** The state machine is wrapped by one that counts its steps
and carries the count inside its images. The first replica to take a step defines it and the others
must match. Those first steps form a consistent cut of the whole cluster, since an escrow message leaves only
after its entry is applied. So conservation can be checked exactly after every entry, with no hook in
the product beyond a list of balances.

**Each seed draws a subset of the faults** (a tenth, a quarter, half or all). With all at once the
cluster is mostly down, and callers mostly hear `moving`. Up to eight more faults a round strike within
10 ms of an election, split, membership change, snapshot, checkpoint, transfer or restart.

**Hours pass by freezing everything.** Ticking through a day would cost 1.7 million ticks a node. A
leap moves every clock at once and keeps the events' order, which is also a real fault: a suspended
host. It was meant only to reach expiry, and turned out to be the most productive fault of all, since
every timeout fires together and stale stamps sit in the log beside fresh ones.

**Progress is demanded in detail.** The first version only asked that calls be answered after healing.
Asking also that every node become ready and every range regain its replicas found most of the
placement bugs in [bugs-found.md](bugs-found.md).

## Wrong guesses

- The first 2,000 seeds found no wrong answer, which said more about the simulation than the product.
  The first one appeared when every key was asked for again at the end, including day-old ones on
  freshly restarted nodes. Another appeared, in 3% of seeds, the minute that a machine could sleep.
  A missing fault or question costs more than any number of seeds.
- A model reading the escrow code found that a parent could take budget meant for its child. With the
  fix taken out, 3,000 seeds did not find it. It needs a split that is committed but not yet applied on
  its leader, which takes a 64 KB backlog that these small runs never build. It has a named test.
- The judge was wrong twice, and the product right. A PUT of the same size is not a new cut. And a hold
  whose whole life passed while its entry sat in a stalled log gets its second of grace from its
  acknowledgement, since nothing can expire a hold that does not exist yet.
- One seed in about 100,000 reported an exceeded limit. Two grants had been refused while their limit
  was deleted, and late copies went through after it was put again. `not_found` is not final, so that is
  allowed; the workload had failed to follow those grants to their outcome, and now does.
- A second model, reviewing the checks, found two that were too kind. A hold with an attempt in doubt
  never expired, and the operator vouched in any seed that had touched a disk. Tightening the second
  failed 18 seeds of 1,500, all in a wait that nobody had written down: one replica empty because it
  missed a split, and another lost.
- Several "stuck" runs were the harness's own: a backup that kept its full disk, a drain never undone,
  an open hold of 0 that rightly kept a period from being final.

## What is left out of the faults, and why

Data is lost only on a minority of machines chosen once per seed. In seeds that wipe or lose machines,
no other outage lasts long enough for a node to be given up for dead. Without that rule about one seed
in a thousand lost a range for good: a dead voter must be removed before its replacement can vote, and
a permanent loss in that window leaves one voter of two. `vouch --alone` was added for this. In a trial
of 4,000 seeds with the rule lifted for three replicas and an operator who used that command, no answer
was wrong and one range stayed down: its removal had been logged and not committed.
[The promises](../docs/promises.md) name that case.

A job on a worker thread runs in one piece, though the process can die at any disk call inside it. Data
races are therefore out of reach.

The operator of those runs knew which disks were sound. [vouch.md](vouch.md) says what replaced it.

## Backups, salvage and restores

Release 0.2.0 had backups that lost keys, though 33,000 seeds of its running cluster were clean. Backup had only tests of its own,
with right clocks and a few chosen faults. So the commands' own code now runs in half of the seeds.

| Choice | Why |
|---|---|
| The command blocks, and the world runs inside its calls | A thread for each command would let any two interleave, but a seed would no longer be one thread. A second command runs inside one call of the first, in either order. |
| The restore has a world of its own, which begins seconds after the backup | The old cluster can go on, so its keys are still followed to their outcome. A restore at the end of the seed would come days later, when the keys of early backups have rightly expired. |
| Usage is compared with what the restored cluster says of each key | A backup is not one instant, so the history alone gives only bounds. Lookups are first checked against the history, and then make the sum exact: in 9,193 of 15,387 checks. The rest had keys that raced a change of limit, were a day old, or were salvaged. |
| A salvage ends its seed | Its last calls have no outcome, so the history is audited before them. |
| Some backups begin just as a node restarts with a wrong clock | That node shows its own time for a few milliseconds only. With this, 9 of 200 seeds with clock faults lost keys on the old code. |

On the old code about one seed in eight failed: a folder begun before a restore, a damaged manifest, and a salvage behind waiting claims were
all found within 300 seeds. Two faults were new. A salvage failed for good if the only survivor of a range had lost a file of keys.
And the first `restore --work` [left work unbilled](restore.md) in a part that was salvaged from a backup a day older than the rest.

| Planted bug | Seeds that caught it, with `--backups 1` |
|---|---|
| `backup-drops-keys-by-one-clock` | 11 of 100, with only `CLOCK_JUMP` |
| `backup-rests-on-time-order` | 23 of 100, with only `SPLIT` |
| `work-is-billed-late` | 11 of 100, the same |
| `open-hold-is-taken-for-billed` | 2 of 150, the same |

100 seeds missed the last while the callers' log often ended within milliseconds of the backup. It now runs on for up to 10 s, and the catch is still rare.

On a busy machine, 400 seeds took 326 s of CPU with no backups, 381 s with a share of 0.4 and 385 s with backups in all: under a fifth more.

A new cluster is spared one fault. With every clock a year ahead before its first stamp, it believed them, as a founder does, and the
restored keys were at once too old. Not covered: tokens, `--limits`, `--skip-damaged-keys`, and nodes of 0.2.0.

## Status and readiness

`StatusCheck` reads every replica five times a second and as any process ends, and notes each trouble with its start: a node down, a voter behind, keys missing, a range that applies nothing.
In half of the seeds it also asks any node for `status` about once a second. The rest do not, since asking refreshes routes and could hide a fault.

| It demands | Of a trouble that is older than a report |
|---|---|
| The state is not `healthy` | Any |
| The counts are no smaller, unless they are `partial` | Nodes down, and ranges that apply nothing |
| The node is not ready | It has no agreed time, or none of its ranges has a leader |

A report's age is 5 s and four times the longest trip of any frame meanwhile. It begins anew at the range's elections. Nothing is judged while a folder's copy runs or a monotonic clock stands still.
A node's first readiness must also come with every entry that was applied before it started, in each group that it has heard of. [What it found](bugs/status-healthy-with-a-replica-behind.md).

With a working directory, the children of a split that only stopped nodes have applied need not be counted: `status` gives their keys to the parent, and no running node knows better.

A second clock jumps only in seeds without a power cut everywhere. In seed 66031088 two clocks were both two days ahead when every node started. That is no minority, and looks like two days of downtime. The cluster stamped that time, and refused once the clocks were set back.

## Scarcity

Four planted bugs in claims and expiry, and one real deadlock, were out of the seeds' reach. Lost frames stop a range's log too, so home never went unheard while its holders worked.

| Added | Catches |
|---|---|
| `LOST_RANGE_MESSAGES` loses some kinds of message between ranges. By itself, at random times, it caught nothing in 80 seeds for each of three bugs. | |
| `Scarcity`: holds expire one after the other, each just after a commit, while a new home can end no census | `commits-resume-in-key-order`, in 3 of 100 seeds |
| A period ends while no claim reaches home | `final-with-a-pending-claim`, in 6 of 80 |
| A holder's leader is cut off as its verdict is given | `census-misses-a-told-verdict`, in 9 of 100 |
| `Lull`: holds expire while every range sleeps | `sleeper-forgets-its-holds`, in 2 of 60 |

Those runs drew only from the faults that they need. The rates are too low for CI, which keeps its named tests.
The first 1,000 seeds with the spells found [a stall](bugs/holder-never-told-to-claim-again.md).

Two first versions of the spell of commits missed. Commits far above their holds made a debt so large that no overdue hold could matter, so nothing waited. And a large hold, released or expired, made room for them all.

In half of the seeds a replica also applies only one entry or 256 bytes in a step, as behind a backlog. That did not catch `successor-serves-before-it-applies` in 60 seeds, or a parent that takes its child's budget in 100.
`child-forgets-the-round` and `backup-misses-a-spent-grant` have no spell. Named tests guard all four.

## Are the exemptions too wide?

A model that had not written them checked each against the promises, and planted a bug inside it.

| Exemption | Against the promises | Experiment |
|---|---|---|
| A range stranded by rot need not decide | **Was too wide.** It never asked whether a node was down, so it would have excused rot on one replica of three. Now rotten and dead voters must leave no sound majority. The manual lacked this wait. | With rot forced into one node's records during lasting faults, 4 of 200 seeds were excused, and without the excuse just those 4 stalled. A damaged leader that sends its snapshot anyway was caught in all 4. One that always resigns failed 5 seeds. |
| Not every clock jumps before a range has a time | Within them: they cover a minority of wrong clocks, and the manual says that an unused cluster believes any time. **It was wider than needed:** a jump that ends before the first use was left out of founding, and is now in. | With the fault only in the restored cluster, believing any jump failed 19 of 120 seeds. Without the exemption, 1 of 120 could not finish its restore. |
| Seeds that end in a salvage do not spend the rest | **Was too wide:** P8 has no such exception. They now reserve all that remains and release it, and have the freeze in which holds expire. | A range that denies the last unit of a large amount failed 1 of 40 seeds before, and 29 now. Nearly all were made to end in a salvage, and none was restored. |

The jump during founding found a fault at once. A leader noted its next sweep of holds by the false time, so after the clocks were set
right it swept nothing for a year, and reads got `busy`. A rest now also ends when the time goes back.

A salvage's last load is still judged only by its limits and by the restored cluster.

## 100,000 seeds

Seeds 1 to 100,000 at commit `e94b703` took 2.4 minutes on twenty 8-core AMD EPYC virtual machines, at
0.18 s of CPU each. Four failed, none for a wrong answer.

| Seeds | Cause |
|---|---|
| 15699, 28064 | The judge forgot where a cut had stopped once its limit was deleted. |
| 81507 | A node rightly refused a disk whose only identity file had rotted; the harness expected two. |
| 16818 | A learner that had been vouched for was promoted beside a dead voter, and was wiped 20 ms later. Two of four voters were gone, and the range stayed down. |

With the simulation corrected and the dead voter removed first, the same seeds were run again at
`977f17b`, and none failed. That is the same sample, not a fresh one: the first run's rate suggests that
new seeds would still find a stall in every 100,000 or so. The counts below are from the first run.

| Path | Times | Seeds that reached it |
|---|--:|--:|
| Faults and operator's actions | 2,558,014 | |
| A replica applied a split | 1,319,319 | 88,755 |
| A replica changed its members | 12,405,917 | 74,280 |
| Budget was sent or received | 6,408,217 | 87,131 |
| A fault was aimed at an election | 203,518 | 34,852 |
| at a split | 39,031 | 20,310 |
| at a membership change | 72,772 | 17,566 |
| at a transfer | 99,117 | 25,242 |
| A process died inside a disk call | 38,573 | 20,589 |
| An old disk applied a split again | 22,817 | 10,871 |
| A charge was `too_old` | 3,799,703 | 37,309 |
| A commit fell short | 63,379 | 24,062 |
| Record files were merged | 235,022 | 26,363 |
| `busy` for lack of room for records | 2,239,179 | 8,757 |
| `busy` for an unreadable record | 175,955 | 1,295 |
| `busy` for overload | 41,905 | 386 |
| The operator vouched beside a lost node | 83,024 | 27,166 |
| for an empty replica | 3,362 | 3,078 |
| for the survivor of two | 2 | 1 |

The last line and overload are too rare for these runs to say much about them.
