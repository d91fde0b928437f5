# A stall left impatient HTTP callers unheard for good

**Found by** a model, on 24 servers and with the judge that is now `bench/overload`.

**How it showed.** After a freeze of 5 s at 70% of capacity, callers with a timeout of 100 ms heard almost nothing, though the leader kept deciding. That held for batches, for single calls and for callers that hang up.

**Cause.** A node bounded its forwarded calls only by memory, so each trip outlasted the timeout, and the resends kept it so.

**Fix.** [An intake](../retry-storm.md) bounds them by time, and the clients pause when it says so. The same page has two causes in the binary protocol: a repeated `charge` lost its place, and a slow node's least credit was too large.

**What it costs.** Impatient callers get `busy` sooner. While a node is full of callers that name no timeout and do not wait, a patient one in the same workspace may wait 2 s for `busy`, and a new connection may take seconds.

**Tests.** `HttpIntakeTest`, `AcceptQueueTest`, four cases of `OverloadTest`, `test_pace.py` and `pace.test.js`.
