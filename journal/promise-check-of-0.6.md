# The promises of 0.6.0, checked from outside

This is model-checked. A model that wrote none of Tallyhall, and did not read the nodes' source, tested the release archive against the manual.
It found no lost charge and no wrong answer. **It found one lasting stall, whose cause it did not trace.** Only one run on the final code passed whole.

## Method

Five real nodes shared four cores of a crowded machine. Two or three had two lanes, and ranges could merge after eight cold seconds.
Callers used 57 workspaces over HTTP, most with periods of a minute. Some were unsplit, some were split, and some were split and merged in turn.
Every attempt and answer was recorded. About 5% of attempts were cut short, and 6% of POSTs were sent twice at once.

Nodes were killed singly, in pairs and all together, stopped by SIGTERM, paused, cut off and wiped. Each run began from a fresh archive, without a class archive.
The example gateway sold plans and credit on the same cluster, and was stopped or killed every 10 to 25 s.
Three backups ran under the faults. The last was restored twice: alone into three nodes, and with the callers' logs into four. That second restore was killed once and run again.

| Promise | What the record had to show |
|---|---|
| P1, P2 | Each invoice and lifetime total equals the work and refunds that were answered, including reports of work so far. |
| P3, P4, P6 | A resend gets its first decision. No decision comes from a finish-only, `busy` or `moving` attempt. |
| P5, P8 | What was allowed fitted, and what was denied did not. That includes cuts, credit, refunds, users and API keys. |
| P7 | Reads are current, show open holds and never fall. A final period stays as it is. |
| Rates | Sliding windows and concurrency caps are never passed, and deny only when full. |
| Gate | A call with an id from the proxy counts once. |
| Credits, rollover, plans | What was granted equals what was spent plus what is left, also through changes between a hard and a soft plan. With expiry, take-backs or holds across a plan change, only bounds were checked. |
| Soft limits | They never deny, and overage begins only once the credit is spent. |
| Feed | Each row comes once, with its labels and user. Rows and history equal the answers. |
| Alerts | They are signed and true. On a hard limit without refunds, each comes under one id. |
| Restore | Keys replay. With logs, the bills, credit and feed equal the old cluster's. Where the restore named a guess, credit and the share of overage were not compared. |
| Example gateway | It bills what it delivered, less at most one token when killed. Its feed adds up to its invoices. |

These are 48 checks. Each failed on at least one of 34 doctored records.

## Runs

| Commit | Load | Attempts | Keys | Node faults | Gateway stops | Merges to one range | Result |
|---|--:|--:|--:|--:|--:|--:|---|
| cd341124 | 200 s | 176,488 | 42,673 | 11 | 10 | 23 | No fault found |
| 2fa3a6e1 | 240 s | 155,796 | 28,804 | 11 | 11 | 9 | One workspace stalled, and the other 56 were right |
| a0c5b9f1 | 150 s | 98,348 | 26,502 | 4 | 9 | 14 | All checks passed |

a0c5b9f1 has the final code, that of d5280f8f. Its four faults were a wipe, a SIGTERM, a pause and a kill.

Two more runs on a0c5b9f1 were inconclusive. They ran together on the same four cores while CI ran, and killed all nodes twice.
Nodes were often killed again before they answered, so callers gave up on hundreds of calls after 150 s, and five of six backups failed.
The likely cause is lack of CPU, but that was not shown. The checks need every call's outcome.
One run failed its sums. Its feed differed from the recorded answers for 31 keys, of which 31 had a call that was given up. The other run's record could not be checked, and it had no backup to restore.
Both clusters became healthy again, and every invoice could be read.

On 2fa3a6e1, one caller also made the same 1,998 steps on unsplit workspaces and their split twins, through six node faults. The steps included grants, take-backs, refunds and plan changes.
Sixty pairs answered alike, and one doctored pair was caught. Their reads agreed too, though seven had to be repeated first. A pair was dropped when a step crossed a period's end, as happened to 21.

## The stall

The workspace had four ranges, a limit by the minute with rollover, expiring credit and refunds.
While the cluster was still repairing a wiped node, another was paused five seconds before a period's end. Nine seconds later all nodes were killed.
A grant was in doubt through all that, expired during the outage, and was then taken back.

From the pause until the last try 12 minutes later, no read of that workspace's usage, invoice or grants succeeded. Nineteen refunds, the take-back, a report and a reserve got no final answer in 150 s each.
Meanwhile `status` had returned to `healthy`, and stored keys replayed. Both restored clusters could read the workspace's invoice.

It was seen once, and there is no small script for it. The part that the grant played is a guess. One of the inconclusive runs was the attempt to repeat it.

The likely cause is a circle of waits. Credit ends or moves only after overdue holds have ended, but a hold whose reported work needs that credit cannot end before it moves.
Now a hold that stays overdue for half a reader's wait is counted as open, and the credit goes first. That is a rule by time, and an exact one would be better.
`CallBackTest.holdsAndCreditThatExpireInOneOutageDoNotWaitForEachOther` covers it in memory. The check above and the fault scripts were not run again after this change.

## Alarms that were no fault

- A report after its hold had expired became overage on a full limit, as documented. The check was corrected.
- A grant that an outage delayed past its `expires_at` was `invalid`. The check was corrected.
- In the stalled run, the audit came too late to read its subjects' periods, and a backup failed cleanly when all nodes were killed.
- A restored reserve replayed with the time of its first late report, because the log had no line with its own time. Its bill was right.

## Never exercised

- Wrong clocks, old or damaged disks, full disks, power cuts, five replicas and separate machines.
- High load, automatic splits, upgrades, TLS and tokens.
- The binary protocol as a caller, the Java and Python clients, batches, Envoy, real proxies, and the gate without an id.
- `check`, `lookup`, `extend`, owners, suspension, deletions, applying an edited plan, and the end of the retention.
- Salvage, backups in parts, and a damaged class archive.
