# Checks of the restore in 0.8

A model that had not written [the proofs](exact-or-named.md) read each one, and looked for two histories with the same logs and other bills.
One script on real nodes tried 13 such workspaces. Eleven came back with other figures, and nothing was named.

## What was wrong

| Since the backup | The old cluster | The restore | The gap in the proof |
|---|---|---|---|
| A hold in no log keeps prepaid credit until it expires, beside a record of 30 | 0 used, 30 overage | 30 used | Only logged holds were taken to outlast the logs |
| The same, until a pending cut to 10, for a workspace or a subject | 10 used, 20 overage | 30 used | The same |
| The backup has the hold and the overage, and the hold is released before that cut | 30 used | 10 used, 20 overage | A hold that billed nothing counted as having fitted |
| A limit is deleted and put again, which ends an override of 1,000, while work of 500 is held | 100 used, 400 overage | 500 used | That is a cut, though no size of the limit falls |
| Credit and a plain grant race, beside 50 of overage | 50 of credit left | 100 | Overage in the backup is work to pay for |
| An override races a raise, or the end of a period | 150 used | 100 used, 50 overage | Only counters with logged work were judged |
| An override's answer comes after that of a later one | A size of 700 | 5 | An override's `sent_at` was not read |
| A denied call brings a default plan with rollover, ahead of a pending plan (in memory only) | A balance | None | Only a version was taken to show such a call |

All are now named. `RestoreUnloggedOrdersTest` has them, and `restore-passes-off-unlogged-orders` has most of them on real nodes.
By reading, a subject's limit that is cut while a split workspace is copied had the same gap. It is now judged as a cut, but has no test of its own.

The random test had missed these for two reasons. Its holds were small, and its logs always reached to the end, so nothing came due after them.
From seed 50,000 on, its customers now have holds in no log that take all the room, and they release those up to a minute after the last line.
In 72 such seeds with the new proofs, no bill of 1,729 unnamed workspaces differed. The rules for pending changes and expiries have no bound in time, since a hold of a day can cover work that is held for another.

Those seeds found one more fault. A pending change from the log was restored without its announcement. If it had come due, the new cluster looked at the alerts first, and told a period as final whose alerts that change had ended.
We first blamed the rules for alerts, and held the look back there. That changed nothing, and a plain outage did not show the fault.

## Lines that are wrong

Two runs each gave a real node some 1,700 random lines for 290 workspaces, with extreme amounts, wrong times and wrong versions. At first both stopped as a whole, with a message that named no line.
A charge and a record with a shortfall under one key were joined into a line that cannot exist, before any workspace's turn. The second line is now left out and listed.
After that both runs ended, the sound workspace was right, no merge threw, and 3,250 later calls in each were answered with assertions on.

## Logs of 0.7.0

Its manual says that other fields of a line are ignored, and refusing them all would have surprised an operator on the worst day. They are ignored again, and the command lists their names, so a misspelt one shows.
It refuses only the cluster's own words: the `type` of a feed's row, and a `status` that does not bill that line.

## What held

A split workspace's backup from real 0.7.0 was restored with the Python scopes' `log_lines`, a line with fields of its own and a change with readings. So was a second backup of the restored cluster, with the same logs and more. The figures were the same both times.
An access log is refused as `--work`, and a restore forgets what was billed from it since the backup. With a new state folder, `bill-log` rejects those lines as `too_old`, and bills nothing twice.

The fallback levels were only read. They keep the backup's keys, and drop a logged key only together with its usage, so a resend bills it once. Salvages and backups from the middle of an upgrade were not tried on real nodes.

## The simulation's audit

One seed had counted a member's record under a limit that was put 16 ms later. The home's leader was 21 ms behind, and the record's leader 5 ms, so by their stamps the PUT came first.
The restore had named both periods for that race, so the audit was wrong. In a named period it now lets a key within the clock error of a change count on either side. Other periods are checked as before. That seed ran with other phases off, and was not run again.
