# Release checks of 0.6.0

The fault scripts of earlier reviews and the planted bugs had not all run since lanes, merges and the billing features were added. They ran twice: at `a3ab18ac`, and on the frozen product, `d5280f8f`.
The scripts drive real processes. The machine was crowded, with a load of 50 to 150 on 32 cores.

## The fault scripts on the frozen product

Of 216 scripts of single faults, 211 were right at once. Of 42 runs of longer scenarios and fuzzers, 37 ended with no failure. No failure was a lost or doubled charge that had been acknowledged.

| Script | What happened | Verdict |
|---|---|---|
| `no-way-back` | A range waits for a salvage | A known issue, with a test |
| `slow-peer-election` | With one node frozen and another running every 0.5 s, seven ranges lost their leaders for 2 s, 22 s in | A stall, **not traced**. The known issue speaks only of a node that runs every 2 s. The first run was right |
| `full-disk-keeps-expired-keys` | No key expired on the sound nodes, so its set-up failed | **No verdict.** It was right at `a3ab18ac`. A copy with a shorter load and a third leap was right on this build, and all but 2 to 4 MB had gone before that leap. [The likely cause](changed-tests.md#fault-scripts-at-the-release) was not shown |
| `node-engines-admit-lost-bills` | The client now refuses an old Node.js in other words | Right with the new words |
| `failed-stat-destroys-backups` | It took a variable of the runner for its own | Right without that variable |
| Five scenarios | The two reboots, the snapshots of five nodes, and the two with six clients | They failed in the first run too. The table below has those verdicts |

## The planted bugs on the frozen product

Of 169, CI ran its 101 and caught 100. It named the wrong case for `soft-hold-ends-unheard`, which others in that class catch. That is mended.

Time allowed 42 of the other 68, and 40 of those were caught at once. `anchor-misses-what-holders-spend` did not compile. It was ported again, and seed 2 caught it.
`missed-split-is-always-new` passed 150 seeds, though seed 46 had caught it at `a3ab18ac`. `SplitTest` catches it, and `rare.txt` now says so.

**These 26 were not run or compiled on this build.** Each was caught in the first run: `no-bounds-check-at-apply`, `note-is-never-advanced`, `old-disk-votes-for-less`, `old-disk-votes`, `open-hold-is-taken-for-billed`, `overage-on-an-empty-allotment`, `own-clock-is-believed`, `owner-is-not-logged`, `part-stands-for-its-file`, `period-cut-at-the-stored-end`, `proof-outlives-its-version`, `records-expire-early`, `refund-on-an-unheard-limit`, `repeated-claim-is-judged-again`, `replay-drops-an-absorbed-log`, `restore-trusts-missing-keys`, `rollover-forgets-what-was-used`, `seal-ends-on-its-own`, `sleeper-is-not-woken-by-a-call`, `split-scatters-a-debt`, `split-with-pending-claims`, `subject-ignores-pending-claims`, `swap-lets-any-voter-go`, `transfer-credited-twice`, `two-lanes-of-a-node-vote`, `vote-for-a-shorter-log`.
Where CI catches a bug by a test, the simulation was not tried on it. The runs with two lanes and the Java tests below were not repeated either, and an early copy of the history check was never run.

## What the first run found

It had 217 scripts of single faults and 41 runs of longer scenarios and fuzzers. Some of the latter only print figures, which a model read.

| Script | What happened | Verdict |
|---|---|---|
| The twin, which sends the same calls to a split and an unsplit workspace | One commit in about 4,000 calls had overage only where split | **A wrong answer.** Fixed by `8f85b296` |
| `past-usage-reads-freeze-node` | Other workspaces waited 8.5 s, with a bound of 3 s | **A stall.** [Fixed](bugs/past-usage-reads-freeze-node.md) |
| `no-way-back` | A range waits for a salvage | A known issue, with a test |
| `reboot-after-remove`, and the scenario of boot notes | A reboot beside a removed node of three waits for a vouch | As [documented](../docs/failures.md), and tested by `ResumeTest`. They follow a step that the changelog no longer gives |
| The scenario of five nodes, in one of its two runs | Volume snapshots from different moments left two nodes unready | A [known issue](bugs/snapshots-around-a-move.md). It had no test, and now has one |
| Six clients, killed | The clients of 0.5.0 lost whole streams | Expected, since they send no reports. Those of 0.6.0 lost at most the last 1.3 s |
| Six clients, outliving a restore | Three streams that were in neither the backup nor the log got `too_old`. Their clients gave up, and logged that | As [documented](../docs/backup.md) |
| Ten others | Their set-up no longer fitted the product | [Adapted](changed-tests.md#fault-scripts-at-the-release), and then right |
| `growth-waits-for-absent-seed` | A single cluster no longer grows | `single-cluster-admits-nobody` replaces it |

Most scripts give their nodes a heap so small that they run one lane. So 66 scripts of recovery, identity and clocks ran again with two lanes, at `cd341124`, and 64 were right.

- `failed-sync-trusted-after-restart` did not get through its set-up, which knows only the first lane's folder.
- `missed-split-ready-too-soon` counted two or three recovering replicas in three runs of five, and every key replayed at once. Ranges were moving between lanes at the time, so those were probably their new copies.
  In one run, at a load of 150, `status` later showed 22 ranges without an agreed time. Four more runs did not, and **it was not traced**.

A scenario of five Python servers showed one limit that the manual does not name. RQ's worker for a job ends without waiting for the client, so a job that ended during an outage billed 10 of its 60 units. The whole bill was in its log.

The reviews' 20 Java tests were ported to today's classes, and ran once, between the two builds. Two failed.

- One asks for more than is promised: that a power cut which one machine does not survive needs no operator.
- `rangesGetALeaderBesideAStarvedNode` failed in one seed of ten, where the only other voter runs every 2 s. Four ranges lost their new leader again, for 9 s. It is a known issue, **but the repository has no test of that second election**.

## Planted bugs in the first run

Of the 68 that CI leaves out, the simulation caught 60 at `a3ab18ac`, each within 72 seeds. The other eight passed 100 or 150 seeds.
Tests catch seven of them. For `exactness-outlives-its-round`, a census always ended before the test asked, so `ClaimsTest` gained a case in which none can. `testing/planted-bugs/rare.txt` now names those tests.

CI checks that the other patches apply, but not that they compile. That let `anchor-misses-what-holders-spend` be ported to the wrong line unnoticed.
