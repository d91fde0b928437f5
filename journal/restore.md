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
