# A model's usage was billed on top of its estimate

**Found by** models that tested 0.8.0's clients.

**How it showed.** A SIGTERM, `close` or `orTimeout` under a stream doubled its bill: 1,680 for 840 (`shutdown-bills-model-stream-twice`, `stream-that-outlasts-close-is-billed-twice`).
A whole reply in a stopped scope lost its usage (`stopped-scope-drops-whole-replys-usage`, `whole-reply-at-the-cap-loses-its-usage`), and `use` vanished under a call's estimate (`use-beside-an-estimate-is-not-billed`).

**Cause.** An early bill made estimates exact, and `ModelCall` worked out its share from the scope's totals. It also threw before it counted.

**Fix.** [One model of a scope](../model-of-a-scope.md), in all three clients.

**Cost.** If the process ends under a stream, its estimate is billed when the hold expires, and not at once. A usage below what was reported takes two more calls, and is billed under the record key.

**Tests.** The last two groups of `prices.csv`, and `test_random_scopes.py`.
