# When a denied caller should come back

## The problem

A denial's `Retry-After` was the time until the named limit reset. Callers that obeyed it were misled in three ways:

| Case | Header | Right |
|---|---|---|
| A minute's limit and the month's are both used up | The rest of the minute | The rest of the month |
| The amount is more than the whole limit | 53 s | None |
| Only a hold of 5 s is in the way | 21 days | About 5 s |

A lifetime limit promised room in a day. A replay counted down by the serving machine's clock, and ignored a grant made since.

## Options

| Option | Verdict |
|---|---|
| Work the time out at apply, and keep it in the record | Not built. A holder of a split workspace knows neither the other ranges' holds nor their usage, the stored time is wrong after any commit or grant, and every denial's record grows. |
| Work it out on the leader, and send it in the answer | Not built. The same blindness in a split workspace, and a new version of the binary protocol for a header that only HTTP has. |
| Read the workspace from the node that serves the HTTP call | Chosen. One rule for split and unsplit workspaces, replays and checks, from calls that every node already answers. |

## The rule

`RoomForecast` takes a usage read. Each limit has room from now, from the expiry that frees enough, or from its reset, and keeps it
after the reset only if the next period's limit is large enough. The header gives the first moment at which all have room, and is absent if there is none.
Holds are listed only when they decide the answer, 1,000 at most.

Since 0.7.0, [home works out the later room](bugs/retry-after-ignores-credit-and-plans.md), and [both levels are read](bugs/retry-after-ignores-other-level.md).

A hold may be committed, and others may spend, so the header is a forecast. It assumes that holds expire, since that errs towards one try in vain.

## The limit that is named

The body named the first limit without room: the minute, beside a spent month. It now names the one that resets last, of those known to lack room.
The name is in the key's record, so all replicas must choose alike. The entry's version says which rule holds (`Blame`). A logged upgrade would have
needed a new image too. A holder of a split workspace may still name the minute while it has no proof about the month.

## What it costs

A single HTTP denial waits for one more read, and for the holds if they matter; a replay first makes a check, which gives the cluster's time.
Beyond 8 denials a second of one workspace on one I/O thread, none waits: they share a reading that is renewed behind them twice a second.
Its holds are renewed every 5 s. At twice a second, 32 ranges took up to 64 calls a second from every I/O thread, and at 640 denials a second those threads ran 65% of a core, against 46% in 0.3.0.
At first the denial that began a read always waited for it. On `last-drop` over HTTP at 800 calls a second, on a crowded machine, a second's p99 was then
125 to 170 ms, beside 18 to 47 ms with no reads. Now, side by side in one such run, the median of eight such seconds is 75 ms against 53 ms, and the p50 is the same within noise. A read that takes 400 ms is given up, and the header is then 5 s: an absent header would say that no wait helps.

## Through every interface

Until 0.8.0 only a single HTTP call had the wait, and only as a header. Batches and all three clients lost it, so a gateway built on a client could not tell its callers when to come back.
A sliding limit has no `resets_at` to go by either. The wait is now a field of the denial, `retry_after_ms`, which the node that faces the caller adds by the rule above.

| Choice | Why |
|---|---|
| It is rounded up to seconds, as the header is | Where only the end of holds can help, the forecast is 1 ms. A program that obeyed that would write a denied key every millisecond. |
| A binary client asks for it in its hello | A node that forwards a call works the wait out itself, and the forecast's own checks would otherwise ask for forecasts. The benchmark's callers do not ask, so its figures leave this cost out. |
| It is not a call of its own | The Java client would need a second round trip for each denial, which doubles a storm. |
| The client does not work it out | It would need the right to read usage, and three copies of the rule. |
| On the binary port it may take half of the call's remaining time | A denial that came too late would end as `unknown`. It says 5 s instead. |

**A wrong guess.** We took the shared reading to make a storm's denials free. But each still filtered and sorted the reading's holds: 93 to 167 µs beside 1,000 holds, in a loop with no cluster. They are now sorted once and read only as far as needed, which takes 0.7 to 1.1 µs.

**What is left of the cost** is the shared reads, whose number does not grow with the traffic. `last-drop` ran for 30 s at 800 calls a second, with the callers changed to ask for waits, alternately with and without. Three nodes and the generator shared three nearly full cores of a crowded machine, so these are rough.

| | Hot workspace's p99 in three runs | CPU for a decision, in the quietest pair |
|---|---|---|
| Without waits | 578, 1,016 and 119 ms | 3.00 ms |
| With waits | 2,523, 7,635 and 383 ms | 3.18 ms |

No promise broke and no denial was wrong, but one call stayed undecided in the worst run. Each run with waits was slower than its twin, as were five of six before the holds were sorted once. In the quietest pair the gap had closed after about ten seconds of denials, so cold code may be much of it. This needs measuring on idle cores at the full rate.

At `36114ff6`, `./tallyhall bench workloads/last-drop.json --nodes 8` then ran at the full rate on 32 idle cores, three times each way and in turn. Only `LinkSettings.of` differed. Each cell is the median, with the range in brackets.

| | Without waits | With waits |
|---|--:|--:|
| The hot workspace's p99, in ms | 25.1 (23.8 to 26.1) | 40.7 (34.8 to 52.5) |
| The p99 of its worst second, in ms | 44 (39 to 112) | 106 (97 to 186) |
| The neighbours' p99, in ms | 11.2 (10.9 to 11.3) | 16.8 (14.6 to 19.2) |
| CPU for a decision, in microseconds | 131 (121 to 135) | 138 (137 to 139) |
| Seconds that the cores waited for their host | 18 (12 to 22) | 52 (40 to 88) |

All six audits were clean. The p99 was higher with waits in every pair, but so was the time that the host took away, so these runs cannot separate the two.
The Java client asks for waits and the benchmark does not, so its figures for a budget that runs out may flatter what users see.
