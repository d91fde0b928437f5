# Alerts from state

## The problem

Models that tested 0.8.0 wrote nine scripts on alerts. Five showed one that never came, since alerts were told when a bill crossed an edge or when a look saw the present. Four showed two events under one id, or one event under two.

Receivers pay by the id. So the ids of 0.8.0 had to stay wherever they were right, and a restore must still work each id out from its logs.

## Ids

| Option | Verdict |
|---|---|
| Take `alert_below` out of the id, and convert each watch at the upgrade | A restore from an older backup would give the old id where the upgraded cluster gave the new. So would a limit whose alerts were off at the upgrade. |
| **The limit remembers the amount that its ids began with** | Chosen. Until something changes, the id is that of 0.8.0, bit for bit. |
| The version of the last resize | A restore's ledger does not have the logged versions, and grants use them up too. |
| **The number of cuts** | Chosen. A cut lies between any two visits to one size, and raises leave the id as 0.8.0 made it. |
| Count a name's lives | A purge must leave nothing behind. |
| **The day of the life's first limit** | Chosen, since a purge takes over a day. It is left out of `final`, which two lives never share, and of later periods. Its days begin at 03:37:41.5, so that sign-ups at midnight put no restore in doubt. |

## Subjects and members

| Option | Verdict |
|---|---|
| A mark in the counter, judged at its next call | A user who is cut and makes no call is never told. |
| A mark, and a sweep by the present size | A cut that is undone before the sweep arrives is lost. The ids would depend on the sweep's timing, which no restore knows. |
| **A mark, the last eight changes in the limit, and a sweep** | Chosen. A counter is judged by each change in turn whenever it is met, so the sweep decides only when an alert comes. It stores only the rows that have news. |

A counter of 0.8.0 has no mark. It is taken to have told what it had reached by the terms until the limit's first change in format 9, which the limit keeps for good. So the upgrade sends nothing, not even what 0.8.0 had skipped.

A member's row lacked its subject's name, which its alert needs. The first design stored that only under a limit with alerts, and the reference showed members who stayed untold when alerts were turned on. Now every member's row has it.

## Events that apply late

[An earlier attempt](alerts.md#changes-that-apply-late) rejected a look as of each event, since that watched told periods again. It now looks at one period, and tells only thresholds and the balance.
Keeping the lowest limit since the last look would have been less code, but misses low balances and a threshold that is reached twice.
A sole holder no longer notes its work before a late raise, and a late PUT no longer corrects the watch by itself. A split workspace without a wallet still needs the holders' notes.

The balance of a period that ended idle in an outage was at first not told, since an hour's outage on a limit by the minute would ask for dozens of top-ups. But the promise is one alert in each period, and a receiver that was down for that hour gets as many. [It is told now](bugs/low-balance-of-idle-and-ended-periods.md).

## The row of a deleted limit

Telling every period in which a limit was ever live was tried first. Each sign-up that took a plan with an anchor then sent a `final` for an empty row that no read shows, and a receiver might bill a fee for it. So the alert comes when the row does.

## Against the reference

`AlertsAgainstReferenceTest` gives the random histories alerts, and counts the ids of each kind of event, for subjects and for members. It also plays histories twice, with a purge between them.
In a split workspace it demands only the first alert of each threshold, and for denials it checks only that one comes and that there are no more than denials.

Under format 8, 94 of 400 histories differed, and 52 of 100 with a purge. The shrunk stories that were read had every script's kind but the threshold that holds only within an outage, which is now a fixed story.

On the first version of the fixes it found these, which are mended:

- A replaced limit told a low balance after its wallet had moved its size on.
- A wallet's events that a grant applied on its way had no look after them.
- An old counter was dropped after an outage, before the sweep or a late change reached it.
- A limit that came back judged its own old counters by its successor's changes.
- Credit that ended at a waiting change's instant reached a threshold for no time at all.

## Zone tables that differ

Seed 105826 of 0.7.0 had an empty period that began a second after the end of the one before. A period is fitted only to a stored neighbour, and that one had been dropped.
Outages of 3 to 60 hours with tables that differ by a second leave no such gap between two `final` alerts. The seed itself was not replayed.

## What remains

- In seed 3169, and in 1666 with the higher `alert_below`, the ledger repeats a threshold that the reference does not. Each follows a refund on a replaced or deleted limit, and is true by its row. The reference keeps such a period's earlier limit.
- More than eight changes of one limit between two visits of a counter lose the oldest. In a cluster they must all overtake one sweep. In a restore it is enough that they follow the backup, and the subject's later ids can then differ, so the restore names the limit.
- A restore with no logs from a backup of 0.8.0 gives resent work's thresholds of subjects the ids of format 9.
