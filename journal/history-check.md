# Checking from outside

The simulation and the bench audit were written beside the product, and could share its readings of
the promises. [The history check](../testing/history-check/README.md) was written from the API's
description alone, before its author had seen the ledger or either judge.

## Why bounds, and no search

Searching for a legal order of 100,000 calls is out of reach, and P8 is no linearizability claim
anyway. A closing lookup tells what came of each key, so each effect has a known amount and a span of
time. Prefix sums over the spans bound every figure, and a history is checked in seconds.

The price is slack. A hold that expires counts for a second longer, so beside short holds the upper
bound is mostly above the limit, and excuses any denial. Hence some workspaces settle every hold,
callers look up what they left in doubt, and budget is added only once it has run out. Even so, on a
crowded machine only 5% and 24% of the denials in two runs had bounds within the limit. The report
prints that count.

## What it found

- **A late PUT undid later ones**, in the first run. Over HTTP a change had no identity. It now takes
  one from `Idempotency-Key`, which the command line and the HTTP clients send.
- **A node stayed unready for 90 s**, once, after returning to five nodes just as its repair began.
  Nine more long outages did not repeat it. The clue was that it took moves while unready, which
  ruled out Raft and the clock. A replica that heard of its removal before the node's first turn was
  dropped without telling the cluster layer, which waited for it for ever. A test that holds back the
  first turn shows the same symptom, and every drop is now reported.
- **`next_limit` passed through sizes that nobody had set** while a cut collected the next period's
  budget. The check was first loosened to allow that, which was wrong: the read was fixed, and the
  check again takes only the old size or the new.
- **The checker was wrong once.** A lifetime's `next_limit` includes the grants, which never lapse.

With three of the planted bugs in one build, a short run reported 233 wrong denials, 72 broken
finish-only answers and 120 lost keys.

## Model-checked at `f2b9343`

A model that had not written the product added checks for the `replayed` mark, the list of holds,
`include_deleted` and a PUT resent after 1,024 others. It made each run once, on 7 cores of a 32-core VM.
P1 to P9 held, and were at stake this often:

| Run | P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 nodes, seed 1 | 16,684 | 94,314 | 18,907 | 11,422 | 21,915 | 10 | 30,473 | 47,428 | 61,337 |
| 5 nodes, seed 7 | 15,377 | 70,828 | 16,135 | 8,288 | 15,520 | 709 | 25,003 | 33,549 | 59,484 |

- **Both runs failed `marks`**, on 5 and 3 keys. The HTTP request that made the decision came back
  `replayed`, which the API's description ruled out. A node resends a request in doubt for 2 s, and then
  finds the record of its own first try. Each key counted once.
- **Overload passed.** `bench workloads/variants/overload-faults.json --nodes 3` put P6 at stake in the
  binary protocol: 4.5 million `busy` answers through two splits, a pause, a kill and a partition. Its audit
  of 2,916,257 keys found no violation, wrong denial or unknown outcome; 1.3 million requests went
  undecided. The nodes shared two cores, but the restarted one escaped `--launcher`.

The description was wrong there, not the product. A node that resends cannot know whether its own first try or an earlier caller made
the record, and dropping the mark could give two callers an unmarked answer. The manual now says so.

The rule's first replacement excused a lone marked answer from any request that met a fault, the five seconds after one, or a wait long enough
for a node to resend. A second model, asked whether that was as strict, found that it excused nearly every answer, since faults follow each other
closely. So the excuse is now also capped, at three outcomes of a status plus 2%.

## Model-checked at `a614d71`

A model that had not written the product made each run once, side by side on a 32-core VM. Both history
checks, on 8 cores each, passed every row. P1 to P9 were at stake this often:

| Run | P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 nodes, seed 1 | 27,015 | 192,641 | 43,407 | 22,625 | 35,751 | 2,317 | 59,369 | 116,572 | 199,616 |
| 5 nodes, seed 7 | 25,800 | 147,348 | 36,159 | 17,274 | 29,485 | 452 | 48,023 | 84,613 | 146,195 |

No audit found a violation or a wrong denial, but `chaos` failed:

| Run | Cores | Keys audited | Undecided | Result |
|---|---|--:|--:|---|
| `chaos --seconds 240`, seed 303144 | 8 | 336,052 | 0 | **Failed as incomplete** |
| `bench workloads/variants/overload-faults.json --nodes 3` | 2 for the nodes | 2,916,257 | 2,163,369 | Passed, with 7.3 million `busy` answers |
| `bench workloads/crash-at-peak.json --scale 0.1 --nodes 5` | 16 | 13,058,559 | 0 | Passed |
| The same with `--nodes 3` | 16 | 13,058,559 | 0 | Passed; decision threads spun in 9 of 24 samples |

- **`chaos` did not finish one move.** The range split meanwhile, and its id stayed with a part outside the
  workspace. The tool's `ShardMove` then falls back to its first look at the replicas, which explains why it kept
  asking for a move to a node that already had one. The 409 that it got is the right answer.
- **The simulation** passes seeds 1 to 4,000, and catches all 27 planted bugs, the last by seed 2,054.
- **`marks` catches a mark that is always wrong, but not a rare one.** In copies of the 5-node history, marking every first
  `allowed`, `denied`, `voided`, `committed`, `released` or `granted` fails, as does marking 3% of `allowed`. Marking 1% of
  `allowed` (560 answers, each given within 10 ms) passes, although the two runs needed the excuse only 3 and 7 times.
  Marking every `expired` passes too, since a hold may expire by itself.
- **The ledger's `PagedMap`** agreed with a `TreeMap` over 12 million random steps, with colliding keys, stale hints,
  2,414 cuts and 15,640 frozen views. Reading the product's changes since `06b24b4` found no way to lose data or answer wrongly.
- **No test was found for four bounds:** 64 meters in a request, 64 limits at once, 512 ever, and 10,000 grants in a period.
  Each held when tried once on one node.

## Model-checked at `acc31bf`

Two changes answer those findings. `ShardMove` now looks for its range among all ranges, not only the workspace's. The 2% in the
`marks` excuse now stops at 50, so at most 53 outcomes of a status are excused. A model that had not written them found that neither
loosens a check, and made each run once, side by side on 8 cores each of a busy 32-core VM. Both history checks passed every row:

| Run | P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 nodes, seed 1 | 23,036 | 155,826 | 33,936 | 18,466 | 29,763 | 30 | 47,626 | 90,505 | 154,739 |
| 5 nodes, seed 7 | 21,742 | 118,049 | 28,263 | 13,913 | 24,058 | 1,100 | 39,282 | 65,011 | 80,982 |

- **`chaos --seconds 240 --seed 303144` passed** as complete: 336,052 keys, none undecided, no violation or wrong denial.
  Its timing differed, with the hot workspace already in four ranges at the first move, so it does not prove the fix.
- **The stale step was forced instead**, by splitting a workspace between `ShardMove`'s first look and its run. The old tool
  failed with the same 409 in two of three tries, and the new one finished all three.
- **`marks` now catches 1% of a common answer, but still not of a rare one.** The two histories from `a614d71` still pass. In copies of
  the 5-node one, marking 1% of first `allowed` (560 answers), `denied` (717), `committed` (79) or `released` (165) fails.
  Marking 1% of `voided` (53) or `granted` (4) passes. The two new runs needed the excuse 2 and 4 times.
- **The simulation** passes seeds 1 to 1,000.
- **Neither change came with a test.** The checker's own test of the cap covers only the first three outcomes.

## An exact rule for `marks`

Three caps in a row had only made the excuse smaller. The cause was that a caller could not see a node's own resend, so the
product now shows it: `Tallyhall-Resent` names each call whose replay came while another of the node's tries was in doubt. A lone
mark needs that header, and a fault or a long wait as before. Nothing is excused by count.

- **A header, not a field,** since a repeated answer's body must equal the first. It is a bit mask, so a full batch needs 250 characters.
- **Storing an attempt's id with each record** would make the mark itself exact, but adds a third to the size of every record.
- **`expired` is now always marked.** One in ten was not, when the attempt came before the sweep, and no caller could check which.
- **Measured** in a run of 90 s on three nodes: 62,689 marks judged, two of which needed the header. Marking one lone `allowed`, `denied`,
  `committed` or `granted` in a copy of that history fails the check.
- **Still unseen:** a node that sets both the mark and the header wrongly during a fault. `ForwardedCallsTest` and `ResenderTest` cover the header.

The same run showed that the checker still let a raise lower a limit that a cut had stopped, and so failed the corrected ledger. It now demands
that the limit stays.

## Model-checked at `8b28372` and `c808c97`

A model that had not written the product compared the manual with the check, and added what 0.2.0 promises: each limit's overage,
records, owners, replacements, the echo, reused keys, real zones and invoice windows. The new faults are one file lost or put back, a
changed retention, and every clock from two hours to a year ahead. It made each run once, on a busy 32-core VM. All passed every row:

| Run | Commit | P1 | P2 | P3 | P4 | P5 | P6 | P7 | P8 | P9 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 nodes, 420 s, seed 1 | `8b28372` | 42,610 | 189,985 | 39,004 | 17,289 | 74,609 | 770 | 70,722 | 57,243 | 191,697 |
| 5 nodes, 420 s, seed 7 | `8b28372` | 43,489 | 191,506 | 41,344 | 16,826 | 72,554 | 279 | 72,925 | 56,753 | 193,995 |
| 3 nodes, 420 s, seed 3, mostly the new faults | `8b28372` | 26,862 | 112,250 | 20,628 | 8,617 | 49,762 | 10 | 45,243 | 19,882 | 114,444 |
| 5 nodes, 180 s, seed 12 | `c808c97` | 19,459 | 86,253 | 18,430 | 7,681 | 31,881 | 326 | 32,490 | 26,604 | 82,330 |

Together they judged 55,947 records, 125,266 reads with overage, 1,218 replacements and 11,766 rival owners turned away. Between 11% and 29%
of a run's denials had bounds within the limit. With `overage-on-an-empty-allotment` and `owner-is-not-logged` planted, a run of 50 s
broke `shortfall` 261 times, `overage` 3,787 times and `owner` twice.

Two rules had become looser:

- **Limits that share a meter.** All work counted as possibly used, so a limit's own overage made it look full, and excused later denials.
  The bound now leaves out the overage that reads have shown, and each unit of overage needs a moment at which that limit can have been full.
- **The exact rule for `marks` was stricter for one answer, and looser for many.** It believed the header any number of times. The cap is
  back on top of it, and counts HTTP requests, since a node resends a whole batch. Wrong marks on lone charges, in copies of one history:

| Wrong marks | The cap alone | The header alone | Both |
|---|---|---|---|
| 1, without the header | Passes | Fails | Fails |
| 1, with it | Passes | Passes | Passes |
| 100, with it | Fails | Passes | Fails |
| 4,597, with it | Fails | Passes | Fails |

### The upgrade from `ef508bb`

The release wrote three nodes' data with TLS, tokens, splits, open holds, grants, cuts, deleted limits and zones, while its `bench` added enough
keys for checkpoints. The new build then ran on the same folders, was killed, and ran again. After both starts, every acknowledged charge,
reserve, commit, release, grant and limit change was resent, and usage was compared with the old reads and with the sum of the keys.

| Stopped by | New build | Answers before | Keys | Keys of `bench`, not resent |
|---|---|--:|--:|--:|
| SIGTERM | `8b28372` | 53,610 | 36,347 | 1.2 million |
| `kill -9` under load | `5aab747` | 53,190 | 36,443 | 4.5 million |
| `kill -9` under load | `c808c97` | 50,245 | 34,477 | 1.2 million |

- **One kind of answer changed.** A PUT with an `Idempotency-Key`, an anchor with an offset and no zone got `conflict` when resent, since that
  body now means another limit. All else replayed unchanged.
- The release's `bench` passed against the new nodes each time: `last-drop.json` at scale 0.05, with 98,141 keys and no wrong denial.
- An old node on its old folder was refused by name and stayed unready. On an upgraded folder it exited with 1.
- `KilledReleaseTest` keeps a 17 KB folder of one such node.

## Backups, model-checked at `d902f5d` and `c88fbb2`

A model that had written none of the product took the rules from the promises and `docs/backup.md`, and added
[`--restores`](../testing/history-check/README.md#backups). The main check's callers leave attempts in doubt, so it has only bounds. These callers
follow every key to its outcome, so each restored figure is compared exactly. Each run was made once, on a crowded 32-core VM, and passed every row:

| Run | Commit | Faults | Restores | Kept decisions and settlements | Checks of work | Checks of resends |
|---|---|--:|--:|--:|--:|--:|
| 3 nodes, 100 s, seed 2 | `d902f5d` | 14 | 7 | 86,086 | 37,903 | 118,310 |
| 5 nodes, 100 s, seed 3 | `d902f5d` | 16 | 7 | 98,371 | 47,983 | 152,575 |
| 5 nodes, 70 s, seed 4 | `d902f5d` | 21 | 7 | 107,071 | 54,814 | 177,159 |
| 3 nodes, 30 s, seed 5 | `c88fbb2` | 7 | 4 | 30,615 | 12,094 | 34,368 |
| 5 nodes, 25 s, seed 6 | `c88fbb2` | 9 | 4 | 43,179 | 18,514 | 52,682 |

- **It fails 0.2.0:** 8,216 of 9,615 decisions and settlements lost after a wrong clock, usage without its keys, overage beside free room,
  a damaged manifest that stops later runs, and files that anyone can read.
- **Its first wrong clock caught nothing,** even in 0.2.0. The node must also be cut off from its peers, as it is for seeds 5 and 6.
- **No salvage named a period as unsure,** so only the rules' own tests reach that excuse. Every 5-node salvage took some ranges of a split workspace
  from the earlier backup. Usage still equalled the keys, and with work it was exact. Without work it was low, and only positions were named.
- **It is not in CI.** Its shortest useful run took 2 minutes, and over 4 minutes of CPU time.

These were each tried once by hand, and behaved as the manual says:

- A backup under `umask 0`, and into folders that had lost the manifest, every image or every file of keys.
- A restore with one clock two days ahead. With every clock three days ahead it waited until they were right, and lost nothing.
- Work for a denied key, for a hold and its `record:` key together, for a hold of an earlier period, a deleted limit and a replaced one.
  Work from before its limit, from before the 40 kept minutes, and of 2^53 - 1 twice. The same restore run again.
- A cut file of keys, skipped, with work that overlapped it; then a backup of that cluster, restored with the same work. Nothing was billed twice.

### Were tests weakened since `dd9c820`?

| Change | Verdict |
|---|---|
| `3a98644`: no jump of every clock during a simulated restore | **Was weaker,** since the fault was left out for the whole restore. Now it is spared only until the first range has a time. |
| `3a98644`: a resend may get `conflict` if its hold is open | **Was looser in part.** Now the hold must be another owner's: the one who was given it or, if no answer says, one who asked. A replay of an open hold needs the same owner, and a record may not get `conflict`. |
| Seeds that end in a salvage, about 15% | **Less is checked in those.** All acknowledged charges, the last load's too, must now fit each limit. The old cluster still skips spending the rest, which would leave that load nothing, and the freeze in which holds expire. |
| `f80b04d`: a hold may be missing on a `damaged_survivor` | The excuse is no wider than the manual's. **Its test of `too_old` proved little,** since any unknown key with that `first_sent_at` gets it. Now a commit and a reserve without one must get it too. |
| A lookup may name a `limit` beside a shortfall, in the audit and here | The new field needs it. Neither checker judges which limit is named. |
| The audit's and this check's bounds on `used` and `overage` | As strict for the debt rule: the sum stays exact, and overage has a new upper bound. `remaining >= 0` became `used + held <= limit`. |
| No rows from before a limit was made, in both checkers, `EndedPeriodsTest`, `AcrossPeriodsTest` and the commands' tests | As strict: such a row now fails. The command's test of 12 adjoining months is gone, and `EndedPeriodsTest` keeps its own. |
| `EscrowTest`, lasting faults and the excuse for rot | Stricter. |
| Two restore tests that were replaced in `41ee073` and `861db57` | As strict, though an uncopied verdict is now tested on images and not on a cluster. |
| `ProgressWatch`, `BackupTest`, `LargeStateTest` and the stewards | Moved, renamed or adapted, with the same limits. |

## 0.4.0, model-checked at `e2f6b4f9` and `3d53ff6a`

A model that had written none of the product compared the manual with the check. P1 to P9 each had rules, but the recorder
hardly reached what 0.4.0 adds, so it gained faults and no new row:

| What was missing | Now |
|---|---|
| Callers never rested, so a fault seldom met a sleeping range that had their keys | A quarter of the faults begin in a lull. One node then had 4 to 72 replicas asleep |
| A run moved a replica or its leadership 6 to 8 times | `handovers` does it for 3 s, also beside other faults |
| No drain, no slow node, no streamed batch | All three |
| No range was hot enough to be cut a slice at a time | `workloads/variants/hot-faults.json`, which the bench audits |

Each run was made once, on 4 or 8 cores of a crowded 32-core VM. All passed every row. "Every fault" is the list of that commit.

| Commit | Nodes, seed | Faults | Struck | Lulls | Moves and handovers | Keys | P1 | P6 | P8 |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| `e2f6b4f9` | 3, 21 | Every fault | 24 | 0 | 6 | 107,014 | 16,662 | 838 | 21,292 |
| `e2f6b4f9` | 5, 22 | Every fault | 28 | 0 | 8 | 81,224 | 13,539 | 290 | 11,019 |
| `26024e7f` | 3, 23 | Handovers, splits, kills, restarts, pauses, partitions, slow nodes, old and empty disks | 36 | 9 | 385 | 94,269 | 19,936 | 315 | 23,495 |
| `26024e7f` | 5, 24 | Those, with drains, moves and two kills at once | 35 | 14 | 122 | 46,924 | 10,586 | 255 | 8,025 |
| `d82d889a` | 3, 25 | Handovers, kills, pauses, partitions, old disks | 19 | 3 | 177 | 46,957 | 8,751 | 702 | 9,523 |
| `3d53ff6a` | 3, 31 | Every fault | 36 | 6 | 425 | 102,504 | 17,600 | 222 | 16,249 |
| `3d53ff6a` | 5, 32 | Every fault | 30 | 3 | 97 | 78,519 | 12,218 | 45 | 8,472 |

Fourteen faults began during a burst of handovers. The upgrade from 0.3.0 and CI's short form passed at `d82d889a` too.

The bench sent 18,000 arrivals a second to one limit that ran out, through handovers, a split into 32, a pause, a kill, a partition, an old disk and an empty one.
No run had a violation, a wrong denial or an undecided request:

| Commit | Workload | Keys in each run | Worst second's p99, on 3 and 5 nodes |
|---|---|--:|--:|
| `26024e7f` | A longer draft, whose faults mostly came after the last slice | 1,923,096 | 823 and 3,670 ms |
| `3d53ff6a` | `hot-faults.json`, which kills the leader during the split | 1,293,987 | 950 and 881 ms |

The 3,670 ms came 11 s after a node was emptied, while nearly every call was denied. That node was still warming up, and its decision thread
was full, mostly waiting for a core. Probably every census waited for it; that was not proved.

### What these runs do not show

- **They miss narrow faults.** With `successor-serves-before-it-applies` and `sleeper-forgets-its-holds` planted, 50 s with 289 handovers and five lulls
  broke no row. Only the Java tests guard those two.
- No record says who sent a copy, or which thread made a sync. A kill loses no unsynced write, so the direct sync's durability is not at stake.
- Only 2% to 8% of the denials had bounds within the limit.
- Not judged: the length of a `Retry-After`, which of several full limits a denial names, when a streamed line leaves, `vouch`, copied folders,
  full disks, suspended machines, the wait after a wide outage, and the times and shares in the pages on placement and replication.

### Were tests weakened since `cb4ead0d`?

| Change | Verdict |
|---|---|
| Raft's tests of handovers | **Were weaker.** `aSuccessorKnowsThatItIsAboutToLead` no longer entered its loop. Three more had moved to successions unnoticed, though every 32nd handover still elects, and the test of draining had stayed with elections. The first elects again, and the other four run both ways. |
| Raft's terms; `RandomFaultsTest` | As strict, with the same equalities; stricter, with both kinds of handover. |
| `handover-is-a-vote` and `handover-without-a-probe`, left to Raft's tests | Both are caught there. **The simulation has lost the first:** 0 of 150 seeds with `OLD_DISK_AT_A_HANDOVER`, since it seldom elects a successor. That fault still bites: 31 of 150 catch `election-for-a-given-term`. |
| `IdleRangesTest`, at 2,000 and 6,000 ranges | As strict: it fails if reports name every range. But the reason given is not shown. Two windows at 1,000 ranges read 733 and 868 KB, and those at 2,000 to 9,000 read 785 to 861. Traffic is flat, and the bound of a tenth is as wide as the noise. |
| `SendWindowTest`, `ConcurrencyLimiterTest` | As exact, for a changed design. They allow a queue of 500 ms, not 250, and a resend with half of its time left. The test of windows that grow back gives them 150 intervals, not 20. |
| `BeatTest`, `AnswerRoundsTest` | They keep the lone caller, the wait for a sync, the given gap and the hold. Nothing replaces `PollBeatTest`'s count of polls, or its thread with tasks left that must not sleep; `IoLoopTest` covers only urgent tasks. |
| `DirectSocketSplitsTest` | As strict. Each piece is still read before the next is sent. |
| `RestoredUsage`: `hadAnotherPeriod` and `undisputedPart` | **Looser,** only in disputed zones and within 6 s of a boundary, as the manual now says. The first does not ask whether the backup had the period, so it is a little wider than the manual. Sums in rows that exist stay exact. |
| `FullUntilExpiry` waits 20 s; the operator undoes a late drain | The demands and their limits are the same. |
| `FolderCopies`, `CallersLog` | Stricter. |
| `SimulatedProcess` | It follows the product's lanes and limiter, and checks nothing less. |
