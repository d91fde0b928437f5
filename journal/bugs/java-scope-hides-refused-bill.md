# A Java scope ended `committed` with nothing billed

**Found by** a model, a tester of 0.6.0.

**How it showed.** A scope's hold expired, and its only limit was deleted. The scope returned normally, with 0 of 600 billed.

**Cause.** After `no_limit`, Java sent the report again with that meter at 0, even if no other meter had work.

**Fix.** It does so only if another meter has work, as the other two do.

**Cost.** None.

**Test.** `the only meter has lost its limit` in `clients/conformance/scopes.csv`, which all three clients run.
