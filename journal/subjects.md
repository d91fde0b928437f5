# Limits for each user

## The problem

A budget for each user meant one workspace for each user. The customer's own limit then took a second call, and the two could disagree after a crash.
A request must fit both in one step, for millions of users, and its key must stay unique in the workspace.

## Where a subject's counters lie

| Option | Why not, or at what cost |
|---|---|
| An escrow budget for each subject | A small budget is always scarce, so nearly every request would be a claim, with state in every range. |
| All counters at the workspace's home | A split would no longer spread the load. |
| The subject is part of the key's position | A resend under another subject would be charged twice, and `lookup` would need the subject. |
| **Keys are decided beside their subject's row, and bound where they lie** | Chosen. A key of the form `~for-k7q2xw9z/SUBJECT/ID` needs no binding. |

The prefix was first `~for/`. A caller of 0.5.0 could have thought of that too, and a test of the upgrade showed such a key charged twice, since its position changed.
A control character would rule out every old key, but it cannot travel in a header and would spoil logs. Looking in both positions would cost every such key a second range. So the prefix has eight arbitrary characters.

The subject takes 48 of a key's 128 bits. With 32, thousands of pairs among 5 million subjects could never be split apart. With 64, a busy subject's keys would collide too soon.

A row has no budget of its own: its room is its size less what it has taken. So a change of the limit visits no row.

## Measured

Three runs on a 32-core EPYC with nothing else on it. The variants ran side by side on equal shares of the cores, which changed places between runs, each with three nodes.
The history was 100,000 keys and holds lived 8 s. No audit found anything. At these rates fixed costs are a large part of the CPU, so the ratios would be higher at saturation.

| `hot-split` | CPU for a decision, µs | p99 of the worst second, ms |
|---|---|---|
| At scale 0.6, before subjects entered the ledger | 93.4, 88.6, 84.1 | 18.8, 10.8, 24.2 |
| The same, with that commit | 90.4, 90.5, 83.4 | 18.7, 15.9, 9.6 |
| At scale 0.3 | 137.9, 127.1, 123.5 | 36.4, 14.5, 18.9 |
| With subjects drawn from 5 million, and their own keys | 147.7, 143.1, 140.1 | 46.6, 16.5, 28.3 |
| With any keys | 159.5, 153.6, 153.2 | 73.7, 47.6, 38.9 |

One node took 20 million subjects of one workspace, with two limits each, and 2,000 sampled subjects read right. Its live heap went from 39 MB to 708 MB at 5 million, and 1,936 MB at 20 million.
That is 82 bytes for each further subject, or 95 with the buffers of recent keys. It had a heap of 22 GiB. With 10 GiB it refused new subjects at 10.5 million, since one workspace gets only a share.

## At full size

On eight nodes at 80,000 requests a second, the goal for CPU held, and **both goals for the worst second were missed.** Each cell is one run of 40 to 60 s, with a clean audit. A plain run on a quiet host has 22 to 24 ms.

| | Own keys: the worst second, ms | Any keys: calls with no final answer |
|---|--:|--:|
| At first | 590 | 92,668 in 51 s |
| A commit's row is loaded ahead, I/O threads probe a bound key's second position, and [turns wake fewer threads](wake-ups.md) | 173 | 4,204 in 40 s |
| The rehearsal splits a workspace with subjects | 397 | Not run |

These runs cannot show each step's gain. In a profile, the commit's row took 6% of the decision threads, and the second look-up 8%.
At 55,000 a second on three nodes, the rehearsal halved the compilers' work after the split, from 34% of a core to 17, in one pair.

With any keys, the one leader's decision thread is three quarters full at 50,000 a second. After the split each call takes two round trips, and nodes and generator then filled the machine.
With own keys, the worst second is the split's. A profile at 60,000 a second showed no one cause, and we did not trace it at full size.

## What the simulation found

| Wrong guess | What happened | Now |
|---|---|---|
| A range may place a period by its own zone rules, if it has decided nothing in it. | After a split or a restore it had the row and not the period. It looked for a counter that ended at another instant, and read 0 as `final`. The audit was first relaxed for empty rows, which treated only the symptom. | Outside UTC, it waits for the period that home has stored. The audit is strict again. |
| A check that the subject's range cannot judge may be left to home. | Home knew a new limit first, and allowed what the subject had no room for. | The subject's range answers `no_limit` itself. |
| A restore may replay all overrides before the work. | A later cut turned allowed work into overage. | Each line meets the size of its own time. |

## The last period's override

In seed 72025504 at `029e36fe`, a subject with an override of 3,840 had used 251. The limit was deleted and put again, and that period then read as 251 of 251.
An override was tied to its limit by one number, which a new put changed for every period. The audit had been told to allow that, and so judged no size of a period before a deletion.

A limit now keeps the last period's `Lineage` beside its size. That alone was not enough: a limit that moves to another anchor and back shared one override with the other, and so showed changes made under the other's periods.
Each stint therefore has its own override, and falls back on the latest earlier one. Both exceptions are gone from the audit.

## A raise that a row never saw

A change of a limit visits no row, so overage is repaid at the row's next visit. In seed 72031717 at `23657f20`, the limit was raised and cut again before that, and the overage stayed. A read in between would have repaid it, so a bill depended on who had looked.

Sweeping the rows at each raise would cost millions of writes, and a cut would have to wait for it. Instead a limit keeps the last eight sizes that cuts have ended (`Peak`), and a counter with overage keeps the version of its last visit.

## Two later seeds

Each cause was read from a trace. `SubjectsTest` has a case for each, which failed before its fix.

| Seed | What happened |
|---|---|
| 72032531 at `21aced17` | A hold expired during an outage. An override then cut its member's soft limit before the expiry was applied, so the hold's reported work became overage. The total was right. An override now waits for overdue holds, as a PUT does. A cut of the shared size waits only for those at home, so it can still overtake one in another range. |
| One on an uncommitted build | A check was judged in its subject's range just after a period had ended, and then stamped by home, whose time was just before. Its `decided_at` named a period in which it did not fit. `Onward` now carries that period's start, and home answers `busy` until then. |
