# Periods in the log

In 0.1.0 each replica worked a period out during apply, from its own JDK's zone table. Those tables
change several times a year. On nodes with edited tables, an `allowed` key replayed as `denied`, a
February was stored over January, and a PUT with a zone that only the leader knew stopped both
followers at every start. The architecture test forbade clocks and randomness in the logic, but nobody
had thought of the zone table as an input.

## Options

| Option | For | Against |
|---|---|---|
| Ship one zone table with each release | No change to the log | Replicas still differ during a rolling upgrade, and an old log replays under new rules. A change of law would need a release |
| Log the zone's rules with the limit | Apply and holders can compute any period | New rules must start at one boundary on every holder, and a holder that is cut off may have passed it |
| Log every boundary, with no gaps | Simple to read | A per-minute limit that was idle for an hour logs and keeps 41 periods for one charge, even if only the readable ones are kept |
| **Home's leader logs a period when a call first needs it** | One small command for each period in use, in the same entry as the call | Gaps must be filled later, and an idle holder must ask home |

These were weighed by reasoning; only the last was built. With one caller charging a per-minute limit split
four ways, on three nodes of a busy machine, none of 3,146 charges was refused. The slowest took 18 ms in
the second of the rollover, and 9 to 78 ms in each of the other 19.

## The rules

| Case | Rule |
|---|---|
| The stored period ends at 07:00, and the new rules say 08:00 | The stored boundary replaces the nearest local one. Cutting the local period at it would leave one of an hour, with a month's budget |
| A read asks for a period that was skipped | It is logged too, fitted to its neighbours. Otherwise two leaders could name different periods for one instant |
| The leaders of a split workspace have different rules | Only home opens periods. Its notices carry them, 8 s ahead, with the budget for them. An idle holder spends one more round trip on its first request of a period |
| A split hands a hold to a range that never had its period | The hold carries its periods |
| A denial is replayed a day after its minute | Its record has `resets_at` |
| The leader lacks the zone | A new limit is `invalid`. Stored periods are served, and a call that needs a new one is `busy`. Going on at the last known offset could end a period at the wrong hour, for good |

## Version 1

Its entries name no periods, so `Version1` opens them from the local rules before it applies each
command, unless they are stored. The split entry had no version byte and divided the current period
even if it was not stored, so it gained one. A node that lacks a zone which its old log needs stops and
names it: any guess could differ from what was acknowledged.

300 random logs of 0.1.0, with 339,072 entries, splits, cuts and rollovers, replayed to the same key
records. In three, periods that could no longer be read were forgotten sooner, because a period with only
denials is now stored and counts among those kept.

One thing cannot be recovered. If the JDK's rules change before a checkpoint covers the old log, a
decision made between the old boundary and the new one replays in the other period.

## A wrong guess

Holders were assumed to need correcting only for the current period. Restoring an image of 0.1.0 under
other rules showed otherwise: a hold that a split had handed over got a start that home did not have,
and its commit's excess was never paid. Home now answers such a claim with its own periods around it.
