# A scope said `busy` although its hold was open

**Found by** a model, a tester of 0.6.0, by reading.

**How it showed.** A scope confirms a hold that it resumes, or whose answer was slow. If that call ended `busy`, so did the scope, and the hold was left to expire.

**Cause.** All three clients passed on the second call's status as the reserve's.

**Fix.** The scope ends `unknown`. Unless it has an owner, the client then releases the hold in the background.

**Cost.** None.

**Test.** `a hold that cannot be confirmed` in `clients/conformance/scopes.csv`, which all three clients run.
