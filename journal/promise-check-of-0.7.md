# The promise check of 0.7.0

A model made this check. It found no broken promise on a cluster that ran only 0.7.0.

## Method

Three or four real nodes shared three cores. They were killed, paused, cut off and restarted, and lost power. Some met an old, empty, slow or failing disk, or a clock 0.4 s off. Workspaces split and merged meanwhile.

Callers recorded every attempt, over HTTP and the binary protocol. After a last power cut, every key, period and feed row was read. The checker bounds each answer by the calls that overlap it, so it can miss a small error. Workspaces with one caller met an exact model, whose grants now follow the manual.

| Commit | Run | Records | Keys | Differences |
|---|---|--:|--:|--:|
| b62894d5 | Faults | 274,632 | 70,758 | 0 |
| b62894d5 | Rolling upgrade from 0.6.0 | 238,682 | 65,074 | 2 |
| 478f6fb6 | Faults | 374,687 | 73,471 | 0 |
| 478f6fb6 | Rolling upgrade from 0.6.0 | 313,801 | 83,011 | 2 |
| e0b7797b | Kills, pauses and cuts | 78,528 | 19,669 | 0 |

Only the last run, with a minute of faults, was on the final code of the nodes. The longest hold beside credit was 2.9 s, so few holds crossed a period's end. In each upgrade one node also went back once. The exact model made over 32,000 comparisons.

Two more runs on b62894d5 passed. A fuzzer made 19,273 calls with plans, anchors and scheduled changes, and compared 2,027 answers between split and unsplit twins. `testing/history-check/run --features` judged 18,531 outcomes.

The checker noticed all 16 falsified records, such as a double charge, a lost unit, invented credit and a missing feed row.

## Checked

The runs checked P1 to P9, holds, reports, overage, cuts, replacements, rates, subjects, plans, suspension, credit, rollover, take-backs, refunds, final bills, the feed and alerts.

## Not checked

They did not check backups, restores, `vouch`, drains, purges, security, the clients, the command line, the console, real proxies, full or damaged disks, keys older than minutes, speed, recovery times or the length of `Retry-After`. They did not aim at the README's known issues.

## Differences

- Four reports got `"grown": false` although there was room. Release 0.6.0 has that known bug, and one came before any node was upgraded. Three came in a mixed cluster, and the record does not show which node decided them. They are very likely the same bug, since none came without a node of 0.6.0.
- The old model let a cut eat a grant. Kept in one caller as a control, it differed five times, and the new model never did. The old model was wrong.
- The old checker wanted a resent take-back to repeat its `amount`. The manual now lets that rise, and so does the checker.
- The manual does not say whether the size or a grant gets back what a hold frees after a cut, if both had paid. The model accepts either.
