# Restoring with the callers' work

## The problem

The runbook said to bill each key that `lookup` does not find with `record`. That gave three wrong bills:

| Case | Result |
|---|---|
| 50 of 100 streams were open in the backup | `lookup` found them, their holds had expired, and half of the work went unbilled. |
| The cluster was lost just after a month's end | January's last 900 tokens were billed in February, where they denied real work. |
| A salvage lost the second range of a split workspace | A split leaves the usage with the parent, so the lost keys were still counted: 1,000 were billed as 1,497. |

## Where work is billed

| Option | Verdict |
|---|---|
| `record` with a time | Any caller could then change a period that was read as `final`. |
| A logged command for each line, while the ranges are closed | Apply cannot look a key up, so the leader would have to. A split workspace would need claims, and a repeat a stored mark for each line. |
| **In the command, while it merges the images** | Chosen, and the only one built. Totals and records are a function of the backup and the work, so every item can still be loaded twice, and a bad line is found before the first call. |

The restore's id is a hash of the work, so ranges refuse to mix two logs. The price is that the work must fit in the command's
heap, that the files of keys are read once more, and that a finished restore cannot be given work later.

A line's time decides its period even if the backup has its hold. One rule is then true of every line, and a log that has `decided_at` gives
the periods that the old cluster charged. Work under a denied, released or expired key goes under `record:` and its hash, as the clients would put it,
because a record never changes.

## Changes since the backup

The runbook billed the work under the backup's limits, and then had the operator repeat the changes. A customer who moved from 1,000 a month to 50,000 a year and spent it
was billed 49,000 as overage, and had the year's 50,000 to spend again. Repeating is right only for a raise or grant whose period has not ended.

| Option | Verdict |
|---|---|
| Put the final limits before the work | A cut makes the work before it overage, and a replacement takes the old plan's work. |
| Refuse work that does not fit | A record may truly be overage, and a disaster is a bad time to be refused. The command lists those periods instead. |
| Give the answers of changes a `decided_at` | It would order a change and the work that races it, but changes the protocol, stored answers and three clients. Not built. |
| **A log of changes, merged with the work by time** | Chosen, and the only one built. |

All limits are defined first, then all work is put into its periods, and only then is each period's limit worked out, from its own changes and work.
The first version changed budgets between the lines and sized a period on first use, so the order of calls leaked into the bill.

## Exact, or named

The first version always gave an answer. Six wrong bills later, the rule is that a bill is exact where the logs determine it, and otherwise stops the restore.

| Unknown | Why no log of 0.4.0 has it | What settles it |
|---|---|---|
| Where a cut stopped | It stops at open holds. One that was released leaves no line, and a commit's line has neither what it held nor when it ended. Two histories with equal logs differ by that hold. | `period_limit`: one read for each cut. Logging every hold's amount and end was rejected: it is a line for each call, and its times race the cut. |
| When a change was made | Its answer has no time, and may be a resend's. | `sent_at` and `--clock-error` give a window, and `version` the order. Work inside the window is named only if its side matters. |
| A period's boundaries | The leader of the moment placed them, by rules that may have changed after the backup. | A `period` line. The backup records the nodes' editions, so that another Java is noticed. |
| Whether a key and its record key are one piece of work | See below. | `op`, or a `release` line. |

A cap is carried as two bounds. A cut lowers them to the least and the most that can have been taken in its window, and the charges raise the lower one, since none is ever overage.
Commits prove nothing: taking their admission as proof forgave true overage. If the bounds differ the period is named, and the guess is the cap that just fits the work.

The clock error could not default to 5 minutes: then no cut with a commit in the next minutes would be determined. So it is 500 ms until the log contradicts the backup or its own versions.
A clock that is further off, and contradicts nothing, gives the log of another possible history, and no program can tell. The same holds for a missing last change, and for a hold that is in no log.

`RestoreDifferentialTest` runs random histories through two restores in a row. It fails if an unnamed row differs, and also if a history with full logs and no race has a period named.
A resent commit's `shortfall` must be the first one if the log has it. [Nothing else determines it](bugs/restore-changes-shortfall.md).

`--limits` has no times. Of all the times that fit the work, it takes one that bills no overage and leaves the least of the new plan free, and names the period if another time would bill otherwise.

## Other zone rules

Two simulation seeds read 1,363 and 28 as overage that the old cluster had allowed. The command's zone table had put a boundary 2 to 4 s from where the old leader's had.
The oracle was first made to excuse the keys between the two. It no longer does: the simulated callers log their periods, and the bill is exact.
A logged grant's `period_start` names the nearest period.

## A grant that a backup has spent and lacks

Home is copied before its holders, so a holder could have spent a grant that home's image lacked. The limit was raised to the usage, and the repeated grant came on top: 1,001,000 for 501,000.

| Option | Verdict |
|---|---|
| Restore the excess as overage, which the repeated grant repays | It bills allowed work as overage if the period ends first. |
| Remember the excess, and let the next grant absorb it | It cannot tell the repeated grant from a new one, and needs a new ledger format. |
| Copy home last | The merge of claims and periods needs a home that is no newer than its holders. |
| **Copy home's image again, last** | Chosen. Only limits and grants are taken from it. It costs one more image for each split workspace. |

An older backup or a salvage can still have usage beyond its limit. There the grant comes from `--changes`, and is added to the limit's size and not to that usage.
Without that line nothing has the grant's amount, so a current period is named.

## A key and its record key

They were joined as one piece of work, which is true only if the key's hold ended unbilled. A scope that commits and goes on bills under both: 700 + 700 was restored as 700, and 700 + 3,000 was refused.
They are now two calls unless the backup shows that the key billed nothing. If the backup has no end of the key and the log has both lines, the key's `op` or a `release` line tells. With neither, the period is named.

## Where a key's absence proves nothing

Usage can count a key that the backup lacks: it expired, its file is damaged, or its range was lost after a split. Billing it could bill twice, and skipping it could
lose work. But the backup's total and the log's total for a period each count nothing twice, so the greater is safe, and exact if the log has the whole period.
It is used only in the periods that the command names. Elsewhere a line dated across a boundary would be counted in both periods.

The first version took every line older than the cluster's forgotten keys as billed. Seed 347 of the simulation salvaged one part from a backup that was 25 hours
older than the rest, and a lifetime limit read 1,957 of 2,091 with no period named. The test is now made against the time of the line's own part.

Where a range is lost or behind, the command names one span for each limit, from that range's time or the limit's making up to the end. Listing the periods that the images have
left out those that only the lost range had used, and listing every period would give a line for each minute.

A resend without `first_sent_at` cannot be told from a new key. Where keys were lost and their usage was not, such a call gets `too_old` until they would have expired.
That stops callers who never send the field, for up to the retention. The alternative was to charge them twice.

## Retention

A restore could have raised the new cluster's retention by a stored setting. No node's configuration would then show it, and nothing could lower it.
It refuses instead, and names the value. A backup of 0.2.0 does not have the value, and the ages of its records do not give it, so the command can only say so.

## An unfinished restore

A node need not have a replica, so the ranges' own state cannot make it unready. Two shared settings do, with separate keys, so that a late
copy of "begun" cannot undo "finished". Restoring the tokens first would have left a gap; while the settings say unfinished, an unknown token gets `busy`.

## Claims that wait for a lost home

A new leader gives no barrier until it has the verdicts of the claims that it inherited, which a lost home never sends. A salvage now copies such a range as it
does a survivor. Callers are answered before a verdict is copied, so the merge also copies the verdicts that home's image has.

## What the simulation catches

Of 200 seeds that all back up, with splits as the only fault, 44 caught `logged-grant-counts-twice`, and 13 each `work-meets-the-backups-limits` and `record-key-is-the-same-work`.
While the old cluster was always lost within 10 s of the backup, only a fifth of the seeds had a change to replay, so the loss now often follows a later change.
None caught `changes-come-before-the-work` or `backup-misses-a-spent-grant`. The oracle cannot know where a cut stopped, and a grant is seldom spent within one backup. Java tests catch both.
