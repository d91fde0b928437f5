# The intake and the pace dropped what was still wanted

**Found by** a model that tried [the cure of the retry storm](../retry-storm.md) before its release.

| How it showed | Cause | Fix |
|---|---|---|
| Patient callers that closed their sending side got `unknown` after 0.13 s, for 175 of 324 charges | They counted as callers who had hung up | A side that ends within 15 ms of its request is no hang-up, and an attempt under way is awaited for the whole 2 s anyway |
| In a flood, 19 to 30 of 60 running scopes lost their holds | Their reports waited in the pause, and were dropped unsent | Reports, extensions, releases and commits are never paced |
| 35,000 calls of aborted requests kept 40 MB for a second | Only their requests' memory was given back | The intake drops them in its next interval |

**What it costs.** A flood's commits go in small batches, beside the large paced ones.

**Tests.** `testing/fixed-faults/half-closed-caller-loses-its-answer.py`, `ResenderTest`, `HttpIntakeTest`, `test_pace.py` and `pace.test.js`.
