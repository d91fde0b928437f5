# Bugs found, and what found them

Bugs that could lose data, give a wrong answer or stop a range, in code that had been written. The
fixes are in the journal page of each part. "Reading" means a model reading the code against the
contract. Bugs in the tests themselves are in [simulation.md](simulation.md). [The causes of the bugs](causes.md) groups the reports in `bugs/`.

## Wrong answers and lost data

| Bug | Promise | Found by |
|---|---|---|
| Overage stayed when the holds that caused it ended. A customer at 49% of a limit was billed overage, and could spend that room again | P5, P7 | An outside trial with streams. The design was wrong, and the plain model and every judge were written from it; none asked whether a final period below its limit may have overage |
| A leader that had just restarted served before it knew the time. It took a forgotten key for a new one | P1, P4 | Simulation, 1 seed in 2,000 |
| For the same reason it swept no holds, and counted ones that had long expired | P7, P8 | Simulation, 1 in 2,000 |
| The sweep skipped an overdue hold while any attempt on its key was in flight. After a stall, a charge that fitted was denied | P8 | Simulation, 1 in 6,000 |
| A machine that slept woke with its agreed time behind by the whole sleep, for 5 s | P9 | Simulation, 1 in 35, once it had that fault |
| After that fix, three sleeps below the threshold added up to more than a second | P9 | Simulation, 1 in 20,000 |
| A parent whose split was committed but not applied took budget meant for its child | P5 | Reading |
| A late report displaced a census answer, so a cut stopped too high | P5 | Reading |
| A late copy of a refused DELETE deleted a limit made since | P2 | Reading |
| Over HTTP, a late copy of a resent PUT or DELETE undid a later change | P2 | The history check over HTTP, in its first run |
| A late copy of a PUT or DELETE undid later ones once 1,024 changes had followed it | P2 | Reading |
| `next_limit` passed through sizes that nobody had set while a cut was under way | | The same |
| Entries acknowledged after a damaged log was opened vanished in the next crash | P2 | Reading |
| A dropped replica's tombstone hid the newer membership from an old disk | P9 | Reading |
| A snapshot could skip a split whose only other copy was on a dead node | P2 | Designing snapshots |
| A promotion committed on a quorum that nobody else knew of | P9 | Random faults on one Raft group, 1 in 10,000 |
| Only a learner remembered its promotion | P9 | The same, 1 in 3,000 |
| A learner stood with a forgotten vote: two leaders in one term | P9 | Spin |
| A leader removed itself on a forgotten acknowledgement | P9 | Spin |
| Two of five forgot an acknowledgement in turn | P9 | Spin |

## Ranges lost for good after one failure

All were found by the simulation's demand for progress.

| Bug | How often |
|---|---|
| A move removed its source when that was only restarting, leaving two voters | About 1 seed in 700, with the next |
| After its own long pause, a node took all its peers for dead | |
| Just after a restart the count of members was 0, so a live voter was removed as surplus | 1 in 3,000 |
| A node was listed as `drained` while it still had a vote in a range that the directory had not heard of | 1 in 16,000 |
| A learner that had been vouched for was promoted while the dead voter still counted | 1 in 100,000 |

## Stalls and crashes

| Bug | Found by |
|---|---|
| With one voter dead and the other in need of a snapshot, the leader stepped down for lack of a quorum, which aborted the snapshot, for ever | Simulation, 1 in 32,000. With snapshots of real size it would have been certain |
| A recovering replica waited for a dead learner named only in an entry that had since been overwritten | Simulation, 1 in 32,000 |
| One of two voters lost its disk and could never vote for the other | Simulation |
| An operator's move waited for a repair, which waited for the move | Simulation, 1 in 2,000 |
| Two moves passed the leadership back and forth: 749 terms in 80 s | Simulation, 1 in 6,000 |
| A move kept offering leadership to a replica that waited for a dead voter, and so kept that voter from being removed | Simulation, 1 in 10,000 |
| A node that had missed the directory's move, and shared no range, could reach nobody | Simulation, 1 in 6,000 |
| A replica dropped in a node's first turn stayed in the cluster layer's list, and kept the node unready | The history check, once; the cause by reading |
| Of five replicas, a leader with damaged records could neither ship the snapshots that its majority needed nor hand over | Simulation, 1 in 4,500, once the operator helped less |
| A split during the founding made it look complete, so late founders joined as newcomers and their ranges never started | Simulation, once |
| No repair finished, since a new replica waited to hear from the dead one | Placement's own seeded tests |
| A recovering replica waited for a log that its owner had lost | Random faults on one Raft group |
| At 1,000 nodes, relays to the directory fell out of use, and one node talked to 780 others | Simulation at that size |
| A node whose record store was full, but not its log, kept leading and could only answer `busy` | The disk drill on real processes |
| A record file with a wrong magic number stopped the node instead of counting as damage | Fuzzing, 4 million inputs |
| A thousand pipelined HTTP requests got no answer | A test on real processes |
| The damage from a lost manifest never expired | Reading |
| A deposed leader crashed on a notice that named a newer limit | Reading |
| Each retry on a full disk made a new log segment | Reading |
| A client took a slow but healthy node for gone | Reading |

## Found after the first release

| Bug | Why it was missed |
|---|---|
| A follower without its `records*` files, or with an old manifest, charged old keys again (P1, P9) | Every disk fault in the tests flipped bits or replaced the whole folder. None deleted a file or mixed ages, and each file's tests opened it alone, where no file at all is a valid new store |
| A log without its last segment, or with another folder's, passed as whole; another node's `node-1` was believed (P2, P9) | The same. Found by listing the other cases of that kind; see [mixed-files.md](mixed-files.md) |
| A node that had lost its records, or every replica, could report ready (P9) | The simulation demands that nodes become ready, and never asked whether one was ready too early |
| A dead node's queued snapshots each waited out 3 s of silence, ahead of its replacement's | It takes a node that dies while it asks for dozens of ranges. The simulation met that in 1 seed of 700 once files were mixed |
| A full disk stopped the node unless the system's messages were in English | The simulated disk throws the right exception itself, and the one drill on a real disk ran in English |
| `bench` passed a run that left requests undecided | Each caller that cared checked the report for itself, so the gap in the command was never met |
| Apply worked periods out from each JDK's zone table: a key's decision changed, a month's usage was overwritten, and a zone that followers lacked stopped them (P2, P3, P7) | Every node of every test ran on one JDK, and the simulation used only UTC. The architecture test listed clocks and randomness as inputs, but not the zone table; see [periods.md](periods.md) |
| A raise after a cut lowered the period's limit, and so took away a grant | The plain model had the same formula as the ledger, and the judges checked only that a limit was at least its size plus its grants, never that it had not fallen |
| A full per-minute limit kept a commit's excess off the monthly limit too | It was the rule as first specified, so the plain model and every judge agreed with it. They compared usage with the answers, and nothing compared it with the work reported; see [overage.md](overage.md) |
| Moving a billing day took a DELETE and a PUT, and a rate limit on the same meter allowed charges between them | Each step was right alone. The simulation never changed a limit's period |
| A PUT that reused an `Idempotency-Key` with other content was applied | The content was hashed into the change's id, so reuse looked like a new change, and a test asserted that as intended |
| An anchor on the 1st at `+01:00`, with no zone, reset on the 28th | Parsing dropped the offset. Every test of an anchor with an offset also named a zone |
| A call ended as `no_limit`, `not_found` or the like while an earlier try lay with a frozen leader, which later charged it (P6) | P6 was written, and judged, for `moving` and `busy` only. The simulation did not know which call an attempt belonged to, and counted any other ending as "in doubt"; see [refusals-in-doubt.md](refusals-in-doubt.md) |
| Unread answers used up direct memory, and the allocation that then failed in a flush left its link silent for good | Requests were bounded, and answers assumed to be as small. Every caller in every test read promptly, and the simulation has no buffers; see [caller-memory.md](caller-memory.md) |
| A slow name look-up stalled an I/O thread, and the Java client's only thread | Peers' links had their own resolver, but forwarding uses the client library, which had Netty's blocking default. Every test used addresses |
| Pipelined writes overtook each other, a request ran after `Connection: close`, a half-closed caller was charged but not answered, and the absolute form got 404 | The pipelining tests sent only reads, and checked the order of answers. The rest was taken for Netty's job, and no test client did any of it |
| A 429 had no `Retry-After`, answers had no `Date`, and HAProxy's default check got 405 | No test put a proxy or a balancer in front of a node |
| A handover counted as a vote. After its sender's disk was restored, one term had two leaders and an acknowledged entry was lost (P2, P9) | The restart rule assumes that a peer remembers every promise, and nobody checked the handover against that. The model had no handovers, and random faults met the order only in a seed outside the first 100,000 |
| A damaged node forgot its damage after a minute, accepted `vouch` and served without acknowledged keys (P2, P9) | The simulated operator knew which disks were damaged and never vouched for one, and no outage lasted a minute |
| `vouch --alone` acted on all of a node's ranges, and forked one whose learner had been promoted (P1) | That operator used it only on a healed network, in 1 seed of 100,000. The tests had one range, and a learner that answered |
| `vouch` said "vouched" when it had changed nothing | The tests checked only its exit code |
| `status` said `healthy` while a split's child had never had a leader, and named no wait for a restarted replica in a range that still decided | The simulated operator read the nodes' state, never `status`. Found in 4 seeds of 500 once it saw nothing else |
| With many holds expiring together, a charge that fitted was denied seconds after they ended (P8) | The sweep took 2,000 at a time and the simulation never had that many, so one sweep always cleared them ahead of the next call. The size was a constant that it could not shrink; see [state-bounds.md](state-bounds.md) |
| Sign-ups, and DELETEs of workspaces that did not exist, filled every replica's heap, again at each restart | Only holds were thought of as growing. Simulated nodes have no heap of their own, and every benchmark made its workspaces once, on large heaps |
| A workspace of over 16 MiB could never be copied to a new replica (P9) | An image's pieces were assumed to be small, but one account was one piece. No test had more than a few grants, and the fake networks carry frames of any size |
| One workspace's holds stopped its neighbours reserving | The bound was by range. Its one test had one workspace, and the simulation never reached it |
| `drain` or `remove` could answer `conflict` after its own lost try had taken effect | P6 was applied to calls on keys and limits. The directory's retries were thought harmless because each change can be repeated |
| Raising `retention-hours` let forgotten keys be charged again, and nodes could disagree on it (P1, P3) | `too_old` was tested against the setting, which is the same as what has been forgotten only while the setting never changes. The simulation gave every node the same one for ever; see [retention.md](retention.md) |
| A grant's key was forgotten with its period, so a resent payment granted twice | At the default retention the period outlasts the key: an hourly limit keeps its periods for two days. No test had a longer retention and a short period together |
| After all clocks had been a year ahead for 15 s, new keys got `too_old` for a year | The simulation made only one clock wrong, since a majority of clocks was by definition the time. The one test of a jump everywhere asserted that it was followed, and never brought the clocks back |
| One new field in the internal JSON would have stopped a directory from restarting, and nothing said when a new command might begin | Every test read data that the same build had written, including the one stored folder. With one release there was nothing older to read; see [upgrades.md](upgrades.md) |
| A keyed PUT from 0.1.0 with an offset in its anchor was taken for a new change after the upgrade (P2) | A change's id is a hash of what its body means, and the fix for anchors changed that meaning. The test of stored ids began from a parsed request. Found by resending all that an old cluster had acknowledged |
| A jump a year ahead was still followed by a node that had once accepted that time, before it had applied any stamp (P9) | The furthest time that a node has known keeps the way back open, and an unconfirmed one stayed in it after the clocks were corrected. It takes two jumps to the same time, the first before any stamp. One simulated seed met that |
| A jump of all clocks a year back was followed | A range's rising time was taken to guard against it, but an unused range has no time yet |
| A split's child stopped when one voter had missed the split and another's disk was damaged (P9) | Two empty voters were taken for two lost disks, and waited for `vouch`. The simulated operator was not called after a long outage, and with five replicas `status` named only one of the two. About 1 seed in 3,000 |
| Two handovers of one range passed its leadership to and fro for ever, and held up its repair | Each move's lease stayed on the leader that it had left, and blocked the other's last step there. Blocked time does not count towards a move's timeout. The test of two handovers never fell into step |
| `status` told an operator to start five running nodes | A directory replica that had lost its log answered from its empty state, and named a leader from its route cache, so the answer passed for current |
| After a power cut, clocks that were a year ahead were believed | The check compares with the latest time in any range. A range's only entry is not known to be committed, so it was not applied at start-up, and an unused range got a leader first |
| Clocks that all jumped a year ahead just after a cluster's first decision were believed, and two nodes then refused the way back (P9) | The fix above looked at unapplied entries only at start-up. Running followers that had stored the only entry, and lost their leader before hearing of its commit, still took the cluster for unused. A stamp now counts once it is logged. One seed in 100,000 (45070793) |
| A snapshot never finished | A repeated offer reopened the transfer on a restarted receiver. It acknowledged chunk 0 for ever, and the sender counted that as an answer |
| A split workspace filled its nodes with copies of its limits, and other tenants got `busy` | The memory tests split only a workspace with one limit, and only to fill it with holds. The journal knew that a PUT was judged for home alone, and called it "not done" without working out what it allowed. See [state-bounds.md](state-bounds.md#one-figure-for-a-split-workspace). |
| 0.2.0 called itself 0.1.0, so `pip install --upgrade` kept the old client | The number is in many files, and no check compared any of them with the changelog. The release check now does. |

## Found in the clients of 0.2.0

| Bug | Why it was missed |
|---|---|
| Python and TypeScript showed a released hold as `open` to a reserve that joined a slow one | Java had the rule, but each client had its own tests, and theirs joined only charges. All three now run one table. |
| Closing during an outage dropped settlements in silence | Closing and outages were each tested, never together. The message said "until the client closes", and nobody asked what happens then. |
| An abandoned stream kept its hold for a day, unbilled | In every test the work ended or the process did. None ran under a web framework. |
| An empty reply was billed its whole hold | The example had a line to avoid it. We took that for usage, not for a trap that every user would meet. |
| A look-up of over 2.25 s failed every call of the async Python and the TypeScript client | Tests connect by address. The slow look-up had been tested for nodes and Java only. |
| TypeScript left out inherited amounts and options | The tests of arguments varied the values, always in an object literal. |
| Python ignored `ca=` beside a `transport` | Transports were tested without TLS, and TLS without a transport. |
| Half a line in the example's log kept it from starting | The tests killed the process, which tears no write. Only a power cut or a full disk does. |

## What the pattern says

- The core of escrow and of Raft, which had been modelled before they were written, gave the simulation
  nothing. Every wrong answer that it found was about time, and nearly every stall about membership.
- No method was enough alone. Spin found three bugs in code that had passed 200,000 random runs, and
  reading found one that the simulation cannot reach. Neither found the livelock of the snapshot.
- A rate of one in 30,000 seeds says little about production. That livelock was rare only because
  simulated snapshots are tiny.

## Going on alone, on the word of a damaged learner

Seed 31020079 at commit `06373d4`, one in 30,000. A pair had promoted its learner without the second voter's
knowing. Then the first voter lost power and the learner's checkpoint was damaged. `vouch --alone` on the second
voter asked the learner, which had forgotten the promotion, and the range went on without entries that had been committed.

The command did look for damage first, but in the list of the learner's *replicas*, and the damaged node had no replica of
that range left. The question itself then made an empty one, which answered. It was missed because the test of this
case damaged a node that kept its replica, and because the check and the answer were separate messages. Now the answer says
whether its sender is damaged, and such an answer does not count.

## Two ways for a new node not to join

Each came up once or twice in 100,000 seeds, and neither gave a wrong answer.

- Seeds 33061315 and 33140262 at `d7c90c7`. With two of its three seeds gone, a joiner paused for up to a minute before each next
  seed, and after a pause of its process it skipped a seed without asking it. The long back-off was made for thousands of
  applicants, and no test had a dead seed. It now follows the number of founders, and a seed's time starts when it is asked.
- Seed 32023371 at `8d54a19`. A node that had not joined yet refused to start on a damaged log, and blamed its identity files.
  It has no replica to lose, so it now starts.

## A node that asked itself for the directory

Seeds 34030734 and 34154828 at `de7e48c`. A node had led the directory, and had since lost that replica and all others. Its last
descriptor still named it as the leader, and a node always counts itself as reachable, so it sent every report to itself.

The directory's reminders had hidden this, but they reach only the nodes that it lists. One of these two was replaced before it
had registered, and the other came back from an old disk under a replaced identity. Now a node never picks itself, and a seed that
is asked for addresses also says where the directory is.

## A damaged voter with the best log, beside a lost node

Seeds 34113613 and 34141553 at `de7e48c`. Of five replicas one was lost, one damaged, and three sound but restarted. The three
waited for the damaged one's longer log. It waited for the lost node, and refused `vouch`.

That refusal was reasoned and tested with three replicas, where a lost and a damaged one are a majority. A damaged replica now accepts
`vouch` while sound voters that answer are a majority without it.

## A pause that neither clock saw

Seed 35144962 at `52b6da1`, one in 120,000, and a wrong answer: a `decided_at` 1.8 s early (P9). A machine slept for 1.87 s, and its time of day was
set back by 1.91 s as it woke. Its two clocks had not moved apart, so it went on from the old time, and would have for the 5 s that a jump must be supported.

Sleep was taken to show always as a slip between the clocks, and every test let the time of day run on. A paused virtual machine can stop both. Now a heartbeat from the
future, sent by a peer that trusts its clock, puts the time in doubt. Until the first heartbeat, at most a second after waking, such a pause still cannot be seen.

## Two more ways not to get ready

Both at `52b6da1`, each once in 120,000 seeds.

- Seed 35200453. A machine was emptied, rejoined, and was then lost. Both its identities were silent witnesses, so two restarted nodes found no majority for the time, and
  without it took none of the replicas that would have replaced them. No test lost a machine in the middle of its own rebuilding. Witnesses now count once for each address.
- Seed 35187039. A node got the identity file of another that had not joined yet, and both joined under one id. Taking such a file under a new name was allowed so that a lone node can be
  renamed, and no test ran the original too. A node that has not joined now draws a new identity when its name changes.

## Three ranges that elected nobody

- Seed 37463223 at `25a8fc0`, one in 100,000. A node's old disk knew only that it had been removed from a range, which had since added it again and now needed its vote. Only a leader's
  message made a new replica beside such a record, and every test of coming back had a leader. Now a candidate whose log is newer than the removal does too.
- Seed 36024411 at `6c99677`. A node that had been repaired after losing snapshot files counted as damaged again at its next start, since its log still named them. Only a damaged log had
  forced a checkpoint. No test restarted after the repair, and until the simulation demanded progress beside a dead node it cost only time.
- Seed 36025273 at `6c99677`. A voter that had missed a split waited for a dead peer, because it had restarted earlier and had not applied its whole log. An older split could have been among
  those entries; now it looks. The tests had a voter that never restarted, or one that restarted after the split.

## A census that never finished

Seeds 38420020, 38502555 and 38502762 at `6b0f0e9`. With one replica dead and another over a second away, every answer came after its round had been given up. No change or grant was
acknowledged, and the repeated questions kept the range's log full. Until the simulation demanded progress during a fault, every delay had ended first. A round's time now doubles
each time that it runs out, up to 8 s, and the questions slow down with it.

## A lost majority that looked like a stall

Seed 38480582 at `6b0f0e9` was the simulation's mistake. Nodes there are given up for dead after as little as a second, so a delay of 3 s got one replica replaced, and a second
was then cut off for good. A slow node beside a dead one is now delayed by less than would get it taken for dead.

## A suspended leader

A leader that woke with both clocks behind denied in an empty period, charged an ended one and made holds that were born expired, until it heard a heartbeat.
It was missed because the first fix for [such a pause](#a-pause-that-neither-clock-saw) was tested a second after the waking, and the promises excused that second.
The simulation's sleep let the time of day run on, so only a chance jump of the clock could imitate it. Suspension is now a fault of its own; see [clocks](clocks.md#a-suspended-machine).

## Snapshots that closed each other

Found by the simulation, one seed in 1,000, as followers began to refuse late entries. A receiver with no room closed a transfer, and then admitted a repeat of its offer that was
still on a slow link. That dead transfer took the room, so the next was closed too. Fourteen ranges had no leader for a minute. A closed transfer now stays closed.
The test of a slow voter's snapshot had one range.

## Tests that had been loosened

| Test | What it had come to excuse | Now |
|---|---|---|
| `EscrowTest` | 10 s after one huge charge | No time at all, as at first |
| `LastingFault` | Every cluster with one founder | Only that founder is not killed |
| `LastingFault` | Damage after a clean restart on a machine that had ever had rot | Only while a flipped bit is on its disk |
| `LastingFault` | A slow node beside a dead one, wherever nodes are replaced within 4 s | The delay is drawn below that time |

## Wrong bills after a restore

The [design](restore.md) has the fixes. The tests of restores compared a copy with its backup, and none compared a bill with the work done.

| Bug | Why it was missed |
|---|---|
| The runbook's recipe skipped open holds, and billed the wrong month | It was prose, and no test followed it. |
| After a salvage it billed lost keys again | The test of lost ranges had no split workspace, so keys and usage were always lost together. |
| A salvage waited for ever on claims | Its tests had three nodes, so home and its holders always lost their majority together. |
| A half-restored cluster was ready, healthy and `unauthorized` | The test of interruptions asked only the ranges, in memory, where there are no tokens. |
| A restore dropped a longer retention | Every cluster in those tests had the default. |
| One bad file of keys cost all limits and usage | A test demanded the refusal, and nothing asked what an operator could do next. |
| After a salvage, a hold's commit was billed twice, by its line of work or by a resend (seed 46600054 at `e39b02b`). The hold was open in the earlier backup, and committed before a split whose parent survived | The test of a lost range had only charges and no earlier backup. In the simulation the record's other position usually lay in a gap too, and a salvaged period's usage has only bounds. Such a hold is now a lost key, which the checker excuses only behind a newer part of its workspace. |
| After a salvage, a period that only the lost range had used read too low and was not named (seeds 43130166 and 43170486 at `d902f5d`, `--backups 0.15`) | Only the periods in surviving images and the last one were named. The test of a lost range did all its work in one month. |
| One node's slow clock made a restore refuse past work as future (seeds 43230027 and 43080788, likewise) | The time came from the node with the newest settings. That was mended for backups, but not for this second use of it, and the restore's tests had one clock. |

## Two figures that misled support

| Bug | Why it was missed |
|---|---|
| A limit had a final row for periods that ended before it was made, so a new customer was in last month's invoice | The tests of exports made a limit and read earlier months, since that gave them final rows without waiting. Both checkers demanded a row for every live limit, and the model ignored the size in such rows. They now refuse the row. |
| The console said "Charged once: 0 tokens" of work that the month had counted | It showed `committed`, which is what fitted the tightest limit. Its tests had one limit on a meter, and no work beyond it. |

The passed limit is stored in the key's record. Working it out at the look-up would fail: a rate limit's period is forgotten
long before the key, and freed room turns overage into usage. A limit that is deleted and put again had [empty rows for the time between](bugs/rows-while-deleted.md).

## Backups that succeeded without their keys

Found at `dd9c820` by checks on real processes. Backup ran only in its own tests, whose nodes share one clock, and never in the simulation.

| Fault | Why it was missed |
|---|---|
| One node's clock, two days ahead, made a run delete every key | The node with the newest settings also gave the time. No test gave a node its own clock, or let a key expire from a folder. |
| A folder begun before a restore never got the restored keys | "No record arrives under an older time" was argued for claims and never checked. Every test restored into a cluster that nobody backed up. |
| A damaged manifest stopped all later runs | The test of mending damaged only a file of keys. The one that damaged every file only restored. |
| Anyone could read a backup | No test looked at a mode, and the folder took the umask as a node's own does. |
| One bad block on a range's last replica failed the whole salvage | Salvage was tested with lost nodes, and damage with live peers, never both. The simulation found it once it ran backups. |
| Where keys were lost, a commit or extension without `first_sent_at` got `not_found` | The rule listed the calls that write a record, and its test lost only charges. |

Seeds 43060233 and 43181017 at `d902f5d` led to the last row, but were themselves the checker's mistake. A hold was open in a backup, then expired, and the only survivor's disk lost
that record. The checker demanded the key, but nothing left says how the hold ended, and restoring it as open or expired could bill a committed one twice. It is a lost key.
The checker now excuses only a hold that can have ended between the backup and the salvage, on a `damaged_survivor`, and with no line of work.

A run now [proves itself](backup.md#what-is-new-since-the-last-backup) against its source.

## Leaders that could not do their job

Found by 30,000 seeds at `d902f5d`, with `--backups 0.15`.

| Fault | Why it was missed |
|---|---|
| A leader with damaged records resigned unless it had committed within half a second, and gave a successor as long. With the best log and a slow voter, that never ended (43070550) | Damage was tested on quick links, and slow links with sound disks. It now resigns only if its majority needs a snapshot, and after 2 s waits for a slow successor. |
| A salvage failed on a range that kept its majority, but whose restarted leader had too few peers left to learn the time (43150928, 43210142) | It took any leader for a working one, and the error blamed the log. No test restarted a survivor with many peers. A range whose leader gives no barrier for 5 s is now salvaged. |

With the first one fixed, 43070550 still stalled, and rightly. Rot from before the healing was read only after a lasting fault had killed the second replica, and
the third had entry 31 where the damaged one's log began after 38. Two of three replicas were faulty, which is beyond the promise. Starting no lasting fault
after rot would have hidden the first bug, so `StrandedRanges` excuses only that state, and only until the dead node is back. Keys of other ranges must still be decided.

## A needed snapshot that never got its turn

Seed 44380865, one in 80,000. A range had two of five voters dead, and a third behind a round trip of 2.3 s that needed a snapshot. That node took one
at a time, and four leaders kept offering it those of ranges that could commit without it. The needed one came up four times in a minute, and was never admitted.
It was missed because `SlowPeerTest` has one range, so no snapshot there waits for another.

Sender and receiver now keep one more place for a snapshot that a group needs to commit (`UrgentSnapshotTest`). Going first at the sender alone would leave
the receiver's place to chance, and ending a running transfer would waste a large one.

Seed 44390770 at `0a68439` was the same state by way of a missed split: one voter's new ranges were empty, the second was dead, and the third met old rot as it read
their snapshots. With the excuse alone added to that commit, the run is the same up to the stall, names those two ranges, and passes once the dead node is back.
It was missed because no test lost records beside an empty voter; `LyingDiskTest` now does.

## A removed replica forgot its removal

Seed 46651240 at `e39b02b`, once in 100,000, had two leaders in one term. A leader was cut off while the others elected another and moved a replica
from n2 to n5. Then n1's disk was damaged. The old leader came back, and sent its snapshot to n1 and to n2, which had kept only the membership that
removed it. The snapshot replaced that, so n2 answered as a sound voter of the old three, and a `vouch` for n1 was accepted.

An empty replica now refuses a snapshot from before its removal. It was missed because it takes a whole move, a damaged disk and a deposed
leader that still leads, all within two seconds.

## A census that no longer fitted its longest round

Seed 46770343 at `e39b02b`. Beside a dead node and one 3 s away, no grant of a split workspace was acknowledged. A round was given up after 8 s at most,
and confirming the time had added a round trip at each end. It may now take 32 s. The simulation demands decisions during a lasting fault but not
changes, and saw this only because the grants filled a tiny limiter.

## A best log that nobody had

Seed 48191283 at `d7fd457`, beside a node that was lost for good. Restarted replicas waited for the best log, whose owner then came back on an old disk.
To settle for the next best they needed the lost node's answer, but named only the owner, so `vouch` was neither advised nor accepted. They now name
those that they have not heard. It was missed because tests lost the best log's owner, but never its log alone.

## An upgrade gave every new range a time

The entry that turns on the rules of format 3 was stamped, so a cluster that had never been used no longer believed clocks that were set after its
start. Three outside reproducers could not set up. An unused range now logs that entry ahead of its first step. No test of ours set the clocks of a new
cluster by a year.

## A pair that nobody could vouch for

Seed 46630673 at `e39b02b`. A leader logged the removal of a dead voter just after its other follower was
lost for good. The dead voter came back, but the leader asked only the lost one for votes. `vouch --alone`
refused an uncommitted pair, and `status` saw three voters and advised nothing, so only a salvage was left.
The [design](vouch.md#going-on-alone) has the fix. It was missed because the tests and the model lost a
voter only after the pair was committed, and the model checks no progress.

## A second that belonged to no period

Seed 47013895 at `8690908`. A restore with `--work` fitted a new period to those in home's image alone. A holder's later image had the period before it,
made under other zone rules, and the two were a second apart. New periods are now fitted to the merged ones. It needs two sets of zone rules, a period's
end between two images and logged work after both.

## Slow changes took the decisions' room

Seed 49270235 at `d00837f`. With a round trip of 5 s, two grants and a deletion each kept a tiny limiter full for that long, and were resent. A charge of the
same workspace lost the race for the room twelve times running. The same had shown in seed 46770343, where only the slow grants were mended. A real node
needs 32 such calls at the least. Decisions now have a room of their own.

## Two allowances that added up

Seed 50030908 at `6a80986`. A leader was suspended for 537 ms, which its witnesses allow: they refuse a time only when it lags by 700 ms. A hold could count
for 500 ms after its expiry, by that same time. So a read showed a hold 1,012 ms after its end, and a charge could have been denied for it. Each allowance
had been checked against the promised second alone. The grace is now 250 ms, which leaves 50 ms for the witness's own error. Lowering the 700 ms was the
other choice, but nodes that agree on the time may differ by 500 ms. A large table of holds is swept twice as often, to keep within the grace.

## A vouch that was advised for ever

Seed 50271099 at `6a80986`. A restarted replica waited for the best log, and one of its owners was lost. Owners are found anew only once all have answered,
and a lost learner, which this replica had not logged, was not in the vouch. So it kept naming the lost owner, and `status`, which advises one replica at a
time, never came to the one that held up the election. A wait now names nobody that was given up on, so each accepted vouch shortens it. It was missed
because every test's vouch covered all the silent members.

## Keys that were ahead of their log

Seed 52291083 at `58d9b0f`. Rot cut a survivor's log, and its files of keys had been written from later entries. A salvage leaves out keys that are newer than
its image, but a claim's key is stored under the time of the claim, so two charges came back without their usage, and `restore` said nothing. Leaving out
the keys of pending claims would have mended this seed, but not entries that share the image's last millisecond. So the manifest now marks each part from a
damaged disk, and `restore` treats its periods as unsure.

## Work billed to a limit that was deleted at the time

Seed 52090387 at `58d9b0f`. Where keys are lost, a period gets the total of its logged work if that is greater. The total began at the limit's first PUT, so
a limit that was deleted and put again also got the work of the gap, which another limit on its meter had let through: 10,810 for at most 4,619.
It looked like work billed twice. Nothing in a backup said when a limit had been deleted: the records of changes expire, and can be among the lost keys.
From format 3 a limit carries those spans, so every holder has them. They are in home's time, so work within the clocks' difference of a change can
still fall on the wrong side. It was missed because no test of lost keys deleted a limit.

## A deleted limit got no logged work

Found by a model that checked restores as a user. After a salvage that lost a range, a limit that was by then deleted or replaced read 516 for 600: only live limits
were given the total of the logged work. The simulation demands that total only of limits that the backup must have.

## A vouch for a name with two identities

Seed 5318, on a build of `b2666bf`'s time. A wiped node became a learner under a new identity, and then came back on its first disk. The directory was among the ranges
that waited for the dead learner, so it could not list the first identity again. `status` advised a vouch for that node's name, and the vouch went to the listed, dead
identity for ever. It now tries each identity known under that name and address.

## Found in 0.3.0

Outside checks of that release broke no promise under random faults with default settings. These lay beside that path, or were met while fixing those.

### Lost or repeated keys, and time

| Fault and cause | Why the tests missed it |
|---|---|
| Copies of the data folders took over live members' addresses, and acknowledged keys vanished. The last greeting decided where an identity ran, and the restart rule assumed that an earlier run is dead | The simulation never had two processes with one identity, or a change of address. It now has `COPIED_FOLDERS` and `NEW_ADDRESSES` |
| A disk from when the cluster had one node decided keys again. An only voter had no member to ask | The simulation took old disks away from seeds that began with one node, and the docs excused it. It now has `DISK_FROM_BEFORE_GROWTH` |
| A clone with a live node's advertised address could invite a peer to send it that node's frames | Found by reading. The simulation has no connections; `PeerInvitationTest` covers it |
| With five replicas, a follower that was suspended with its leader found the leader's time recent, stored its entry, and committed it in the next term. A learner or the end of a move could store one too | The simulation suspended only one machine, and the manual excused the rest. `MINORITY_SUSPENSION` now suspends a minority, also just before new keys arrive. With only that fault, 16 of 600 seeds catch the planted bug |
| A leader noted its next sweep of holds by the agreed time. After an unused cluster's clocks were set back, it swept nothing, and reads got `busy` | The simulation left `EVERY_CLOCK_AHEAD` out of founding. `AgreedTimeTest` covered the clock there, but had no holds |
| Handovers narrowed the gap for copies, and a node that covered for two overloaded peers in turn looked heavy, so brief overloads caused copies in 17 seeds of 24 | `SpreadTest` found it on its one seed, and was loosened. It demands no copy again, on four seeds |
| A node that had just become hot judged by its followers' old reports, and broke up its replica set | `SpreadTest` found it, and its check of peers was replaced by a weaker one. It now has both |
| A node came back just as a peer accepted the copy that had been started while it was down. The peer went by its last round, although it had heard the node since | The rule was new. Seed 60001002 at `595f1edd` found it |
| A suspended node kept the old time for good, and its ranges decided nothing. Peers' messages renewed its doubt every 3 s, which restarted the 5 s that a jump takes | A fellow sleeper must answer first every time. Seed 61004384 at `b1d6b316` found it |

### Wrong bills after a restore

| Fault and cause | Why the tests missed it |
|---|---|
| After a restore, a new plan's work was overage, and the plan could be spent again. Work was billed under the backup's limits, and the runbook repeated changes afterwards | The simulation skipped that step, its oracle expected the backup's limits, and it checked only `used + overage` |
| A grant counted twice after a restore. Holders were copied after home, so they had spent a grant that the backup lacked; the limit rose to the usage, and the repeated grant came on top | The oracle allowed every grant ever sent, whether or not the restored cluster knew its key |
| A key and its `record:` key were billed as one. The two lines were always joined, which is right only if the key's hold ended unbilled | The one test had an expired hold, and the simulation never used record keys |
| A salvage dropped holds and counted none. Holds from an image before a split became lost keys with no counter | The oracle excused them without comparing the command's report |
| Scopes hid `decided_at`. The hold exposed only its expiry | No test followed the runbook from a client |
| A restore refused work from the millisecond of a DELETE that the backup had. The search for crossed times looked only at logged changes | It needs that millisecond, a lost range and no later PUT. Seed 58402160 at `bd7f89e4` found it |
| A logged grant could land in the neighbouring period: `period_start` counted only if the command's zone rules gave exactly that start | The Java tests had one zone table, and the oracle does not compare a logged grant's period. Found by reading |

### Connections

All but the last lie below the simulated network, which has no TLS, files or heap. [connections.md](connections.md) has the details.

| Fault and cause | Why the tests missed it |
|---|---|
| A peer's link was reset when over 34 KB came behind its TLS handshake: what waited had to fit in front of the next read | The echo test read 777 bytes at a time on the accepting side |
| Text behind a handshake was dropped if the sender left while its tasks ran | No test closed that early |
| A socket stayed open after a bad record: BoringSSL reports the failure only on the second `wrap` | No test damaged a record after the handshake |
| Unfinished TLS records filled the heap: only decrypted bytes were counted | The floods ran without TLS |
| Idle HTTPS connections, at 10 KB each, filled a small heap | The floods had at most 4,000 connections, without TLS |
| A leader 2 s away was unreachable over TLS: three round trips had 5 s | The slow-node fault had been moved above TLS |
| No answer of a leader over 2 s away was ever forwarded: a forwarded call had 2 s | The simulation's callers go to the leader themselves |
| Callers used up a node's files, and it stopped: `max-connections` ignored the limit | Every test had the machine's large limit |
| An expired certificate left a node ready and silent: only a metric read the date | No test had a certificate that ends |
| A node whose own files passed the limit stopped with "the disk failed": every failure but a full disk had that message | The new test of that limit used up only the callers' share |
| A caller of protocol 2 that ignored its window could starve a node. The flood guard applied only to protocol 1 | The only unpaced caller spoke protocol 1 |

### Room, and many ranges

| Fault and cause | Why the tests missed it |
|---|---|
| A follower's full disk kept its expired keys, and `status` said healthy. Only leaders looked at their room. Expiry deleted files only after saving a manifest, for which there was no room. Reports did not carry room | The simulation freed every full disk within 6 s, never across an expiry, and never asked for `status` meanwhile |
| Followers passed `index-memory-mb` sixfold. The same; and tables, imports and merges were not counted | The simulation had no bound on index memory, and the store's tests asked `hasRoom` as a leader does |
| Freed filters stayed resident. glibc kept them in its arenas | The soak printed the store's own count, not the process's memory |
| 16 GB held 1.9 billion records. The default was a quarter of the memory | Nothing compared the default with the sizing table |
| `bench/keystore/run HISTORY` failed. It linked record files into new folders, which nodes refuse as data without an identity | No test ran the recipe |
| Idle ranges stalled other workspaces. Every replica was ticked and sent heartbeats, and the memory accountant, the load meter and placement walked them all. Two walks were quadratic | No test had more than a few hundred ranges on a node, and the simulation's CPU is free. `IdleRangesTest` counts traffic and look-ups, and `Lull` demands sleep |
| After a power cut, thousands of leaderless replicas never elected. Each asked its peers every 150 ms, faster than they could answer | The same |
| A gap in a node's routes lasted as long as the directory was down. A split's child hid its parent, so the node asked only peers with the same gap | `DirectoryOutageTest` has one seed; 14 of 60 others failed |
| After a partition, with the directory silent, a node with no other peer never rebuilt a lost replica. It suspected every node of its last sample, and probed them only on the directory's next reply | `FleetFaultsTest` has one seed, which reached it only at `38deed4c` |
| A zone that was silent for 30 s started a copy of every range. Each leader judged each peer alone | The test of a cut-off zone checked only that every workspace was reachable afterwards |

### Answers that misled

| Fault and cause | Why the tests missed it |
|---|---|
| `Retry-After` was the named limit's reset, whatever the other limits, the holds and the amount | The one test restated the formula, on a limit of 0, and never obeyed the header |
| A node that restarted without the directory listed its own ranges as all there were | The restart was tested for `status` alone, and the listing had no way to say that it had gaps |
| The console ranked a hold of an earlier period against this period's limit | Its tests of holds used lifetime limits |
| The console showed a commit with its reservation's time, as "Decided at" | No test read the time |
| `/metrics` took up to 8 s with 112 callers at once: each had its own scrape, under one lock. Shared, the longest wait was 0.16 s | No test had more than two generators |
| `bench` called a run incomplete when the node that kept its time died, and summed the CPU of the nodes that answered | No run in parts lost a node |
| Beside a spent month, a denial named the minute: apply stopped at the first limit without room | The checks accept any limit that is full |

### Waits and stalls met afterwards

| Fault and cause | Why the tests missed it |
|---|---|
| A stall of 100 ms became a slow second. Queues turned newest first, and the limiter's rate never fell below its peak | The model of overload had no commit time, no pace and free refusals |
| A successor refused a hot range's first backlog, since its limiter knew only what it had answered itself | No test gave a limiter a load that came all at once |
| A caller with 25 calls a second was paced at up to 16 ms, because its rate was judged from six calls | The tests sent calls only at even rates |
| A leader never slept again in its term: a member that was removed and added again echoed an earlier round (seed 61014367 at `c888bca0`; never released) | The member must miss its removal, and the leader keep its term |
| For 50 minutes no backup could read its own manifest: Jackson took a new `Bounds.isSlice` for a field (never released) | The command line's tests catch it, and were not run for a change to placement |

Seeds 58501876 and 58502026 at `4db1fa76` showed overage after a restore that the old cluster had not had. The period was opened after the backup, and the restore's zone rules put its
start 2 to 4 s from the old leader's. Neither backup nor logs hold that boundary, so the manual now states the limit, and the check excuses only keys between the two.

Of 10,000 seeds from 63,000,000 at `713567f6`, two were stuck at growing. A drain had overtaken its own undo, and the simulated operator repeated the undo everywhere but there.
With that mended, 20,000 seeds from 64,000,000 passed at `5b9f3d51`.

**Open.** Of 12,000 seeds from 65,000,000 at `994e4615`, 65002149 fails P9: a `decided_at` is not when the decision was made. It fails at `5b9f3d51` too.
It has five replicas, clock jumps and a suspended minority, and its nodes log that most peers' clocks have moved by 4 s. Whether the product or the check is wrong is not known.

## Tests that changed after 0.3.0

A model that had written none of these changes compared each with the test at `125a082`.

| Test | Verdict | Now |
|---|---|---|
| `AdminServiceTest`, children's leadership | Loosened from 10, 11 and 11 to 9 or more each. That hid a fault: beside other load, one node led all 32 slices of a split made ahead of its load | Idle slices are dealt out again. The old check holds, with and without other load |
| `RouteAnnouncementTest` | Loosened from 20 ms to 1.5 s, and to any node's word. A hot range now splits a slice at a time, by design | The split's own leader must announce every slice. An overloaded leader must shed two thirds in 250 ms. It took 240, so the old 20 ms is not restored |
| `QuickestLeaderTest`, deleted | `FullFleetTest` has the move to a quicker follower, but not the cases in which nothing may move | `HotLeaderTest` has those. The case of an earlier release went with the measure that it lacked |
| `RefusedDemandTest`, deleted | Refusals are no longer counted by workspace, and `FullFleetTest` has no split that nobody ordered | `HotLeaderTest` demands one of a leader that admits 2% of the calls. A workspace with no call admitted at all is not split |
| `FakeRanges` | Sound: it counts requests as ranges now do, with Poisson noise | |
| `PeerTransportTest` | Loosened: a greeted frame of any old format was taken, where 0.3.0 needs only 2 | Formats 0 and 1 are dropped again |
| `BootstrapTest`, growth from one node | Moved to `OutgrownDiskTest`, with 60 s for 20 | 20 s |
| `BackupCompletenessTest` | Sound, since 0.2.0 is no longer backed up. It did not restore after the refusal | It does |
| The history check's `Retry-After` | Loosened: no denial needed one | One is demanded whenever the amounts fit every limit's next period |
| `CallersLog` | Too wide: one change in doubt left out all later work of its workspace | Only work on that limit's meters |
| `ConcurrencyLimiterTest` | Sound. A flood is first refused after four intervals, not two, since its window is cut first; later ones after two | |
| `ProtocolVersionTest` | Sound: version 1 is gone, and its refusal is checked byte for byte | |
| `OutageReportTest` | Sound. One restart no longer makes a node's view partial, which a new case checks | |
| `HttpProtocolTest` | Sound. The day for a lifetime limit was the fault | |
| `TimeWitnessTest` | Sound. The round trip that five replicas now cost is checked exactly, and every minority is tried | |
| `SlowdownTest` | Sound. The fault moved below TLS, and `ConnectionFaultsTest` times real handshakes | |
| The simulation's `JOIN` | Sound. It restarts only a lone founder, as the manual now says | |
| `RestoredKey` | Sound: work is judged by the limits of its own time, not by any since the backup | |
| The restore's check of overage | New, so no looser. It excuses salvaged workspaces, and keys that raced a change | |
| `RestoredUsage.hadAnotherPeriod` | Looser, with cause: no backup or log has a boundary that was set later under other zone rules. Only keys between the two boundaries are excused, and the manual names the limit | |
| `FullUntilExpiry`, 20 s before its leap | Sound. It lets a corrected clock be seen before the leap; the demand is unchanged | |
| `FullUntilExpiry`, a retired victim | Sound. That machine was drained and is off for good | |
| Sleeping ranges | No exemption came with them. One test of messages turns sleep off | |
| `Machine.setReplaceable` | Sound. It allows one kind of stop, of a node that was down when its copy started, until 3 s after its return. No seed of 800 reached it | |

`IdleRangesTest` took its baseline while its load set in (642 KB in 10 s, then 780 to 827 KB with 1,000 to 4,000 ranges). It now waits, and allows a tenth more where it allowed a quarter.
That change has had no second check.

## A generator that could not catch up

`bench workloads/last-drop.json --scale 0.05 --protocol http` left most requests undecided on a crowded machine (load averages of 35 to 70 on 32 cores), where 0.3.0 recovered
from its cold start within 10 s. The forwarded calls' longer timeout, the flood guard and the denials' reads were wrong guesses: it collapsed without all three. The nodes refused
almost nothing. The old generator recovered on new nodes, and the new one did not on old nodes. It had inherited the nodes' bound of 256 sockets a round, and a thread had more.

| Side by side, of the hot workspace's 120,397 requests | Undecided, 0.3.0 | Undecided, this release |
|---|---|---|
| With the bound | 0 and 0 | 71,010 and 58,277 |
| Without it | 422 | 3,386 |

In two shorter runs without it, this release also got its rate back, a few seconds after 0.3.0. That gap is not explained; its nodes still have the bound. All runs were noisy,
and 0.3.0 left requests undecided too at load averages of 60 to 100. No test has a generator that falls behind over HTTP.

## An old disk that seemed ready

In one run of real processes, a node on its disk from before the cluster grew was reported ready, and its two paused peers never answered afterwards. No log was kept.
In 16 runs with logs, pauses of 12 or 42 s and a poll every 3 ms, the node was never ready early, and all three were ready afterwards. Reading found no path either.
It is unexplained. Another run on the same ports would show both signs, but nothing says that there was one.

While the directory was lost, `status` also left out a dead node whose replicas had all been replaced. That is [fixed](bugs/outage-looks-smaller-after-a-split.md).

## Runs of 100,000 new seeds

Each ran on 72 to 384 cores of virtual machines, in 4 to 10 minutes. Only the last was clean. The four before it each had one or two failures, all of different causes,
so more faults of about one seed in 100,000 are likely to remain.

| Commit | Seeds, from | Failures |
|---|---|---|
| `d7c90c7` | About 100,000, from 33,000,000 | Two stalls of a joiner |
| `de7e48c` | 100,000, from 34,000,000 | Four stalls |
| `52b6da1` | About 120,000, from 35,020,000 | One stale `decided_at`, and two stalls |
| `25a8fc0` | 100,800, from 37,000,000 | One stall |
| `6b0f0e9` | 100,320, from 38,420,000 | Ten stalls, all under the new demand for progress during lasting faults |
| `bad7610` | 100,800, from 40,000,000 | The two below the table |
| `d902f5d` | About 30,000, from 43,000,000 | Eight in restore and salvage, which were new to the simulation, and one stall |
| `0a68439` | About 80,000, from 44,000,000 | A crash of restore in many seeds, stalls of salvage, two stalled elections |
| `cf19092` | 101,500, from 45,000,000 | Nine mistakes of the check of restores, and one of the product |
| `e39b02b` | 100,800, from 46,000,000 | Two leaders in a term, a commit billed twice after a salvage, and two stalls |
| `d7fd457` | About 99,000, from 48,000,000 | Two stalls |
| `d00837f` | About 100,000, from 49,000,000 | One stall |
| `6a80986` | About 97,000, from 50,000,000 | A hold that counted 12 ms too long, and one stall |
| `58d9b0f` | About 90,000, from 52,000,000 | Two wrong totals after a salvage |
| `fd974e4` | 100,000, from 54,000,000 | None |

- 40443524 was the checker's mistake. A read of an instant 25 hours back left out a limit by the minute, as it should, and the checker called
  the limit missing. It now allows that exactly where it already allowed the refusal of such a read.
- 40484221 was the simulation's. A failure of the next `fsync`, armed before the healing, struck an idle node ten seconds later, while a lasting fault had
  already killed its peer. A crash beside a dead peer waits for an operator by design. A lasting fault now disarms such a failure first.
