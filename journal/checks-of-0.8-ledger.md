# Checks of 0.8.0's changes to the ledger

A model that had not written these changes tried to break them. It found one stall, and no loss or wrong bill.

## The stall: a growth that was put off for good

The simulation's workspaces are too small to spend an [allowance](bounded-entries.md). There were two ways to change that.

| Option | Result |
|---|---|
| A customer with a thousand grants | Not built. Only its own audit would see the allowance, and every step of its range would be slow. |
| Count each step as a large one, in some seeds | Chosen. Every customer and every audit then meets the allowance, and so does the comparison of replicas. |

With room for one call in an entry, 1 of 60 seeds stuck on a growth. At the home of a split workspace, a growth is tried alone and then as a claim, in one command. The first try spent the allowance, so the claim was put off, in every entry.
The first guess was that the experiment was unfair, since a real entry takes at least four steps. But a growth was charged once for each of its wallets. With 64 limits that had credit and alerts, 4 of 6 growths stayed `unknown` on a real node.

A growth is now charged once, since that charge already weighs all the wallets. All six get their answer. The tests are `GrowthOnManyWalletsTest` and `growth-on-many-wallets-is-never-decided.py`.
The simulation leaves room for two calls, which is what a growth needs. That shrinks 30% of the seeds. With every seed shrunk and more customers than usual, 70 seeds passed. So did the 57 shrunk ones among the first 200, of which 23 spent an allowance of calls.

## What held

**Calls that are put off.** `PutOffCallsTest` spends a real allowance beside 400 grants, split and unsplit. Commits that came in time outlast their holds, their credit and a change of leader. Streams that expire together are billed in full, a `busy` record has billed nothing, and freed room is not denied.
By reading, all that the allowance weighs is in the image, so a replica that starts from one counts the same.

**The end of a record's life.** No live key was found that `RecordLife` takes for ended. These were ruled out by reading:

- A range's time never lies a day before its first limit. A split hands the time on, a merge takes the later one, and a restore begins at its backup's.
- A restore bills no line that lies over an hour before a limit.
- A binding is renewed whenever its key might outlast it, so it is as young as its key.
- Refunds and late reports lie at positions that depend on their key's time, so the next life does not meet them. The store gives a key's newest record.

On three real nodes whose clocks leapt by 19 days, 43 random programs made 4,270 calls beside five faults. They could purge their workspaces and use old keys again. No check failed.

**Ids of changes.** On three real nodes, 431 random keyed PUTs of limits, plans and workspaces replayed through every node, also after a leader was killed. Each valid copy that differed in one field got `mismatch`.

**Alerts.** A split workspace sent the alerts of an unsplit one when its limit was deleted and put again larger, and when it was replaced. By reading, two denials cannot get one id.

**The bound on soft holds, and records after a vouch,** were only read. Repeated splits do not add room for soft holds, since the parent keeps counting the holds that move.

## The promise check

An independent checker recorded every call on three real nodes with assertions on, and judged the record against P1 to P8. Its callers resent keys, and used streams that overran, soft holds, subjects, refunds and grants, while workspaces were split up to 32 ways.

| Run | Keys | Attempts | Broken promises |
|---|--:|--:|--:|
| An upgrade from 0.7.0, node by node, with alerts and keyed PUTs | 44,832 | 102,066 | 0 |
| Three workspaces with 1,000 grants each, beside pauses, a kill and a one-way cut | 20,061 | 168,616 | 0 |
| An upgrade with 700 grants on each of those three | 36,699 | 199,354 | 0 |
| An upgrade after the earlier formats' rules had moved | 37,608 | 161,710 | 0 |
| The checker as it stands, near the release: a kill, a pause, two cuts, an emptied disk and two kills of all nodes | 67,053 | 594,598 | 0 |

In each upgrade, two pauses or cuts came between the restarts. After each of the first four runs the leaders were moved to each node in turn, though not all moves succeeded, and the nodes gave the same usage, grants and subjects. Their images were not compared. The checker noticed each of eleven falsifications of the first record.

The runs had only 400 to 1,000 new keys a second, since the machine was overloaded. Even so, some calls took over two minutes to be decided, which was not traced. Three things went wrong with the runs themselves.

- The first, at 2,500 keys a second on four cores of an overloaded machine, ended in a storm of resends in which almost no key was decided for a minute. It was stopped and not judged, and 0.7.0 was not tried at that load.
- The checker assumes that a rare subject never reaches its limit. At a low rate that limit was 945, and it flagged 19 denials. Judged exactly, like those of the busy subjects, all were right.
- It also counted 1,509 grants as made which the bound of 1,000 had refused.

## What stays open

Each has a test that is expected to fail.

- A split workspace that came back from a purge on 0.7.0 still remembers its first life's changes. Those have no time, and versions begin again with each life. Dropping them all at the upgrade would let a late copy undo a change of the second life, so it would only trade one wrong answer for another.
- A waiting change that raises a split limit while a range is away can miss a threshold of the old size. Waiting for that range would stop the whole workspace for the sake of an alert that is no longer true.
