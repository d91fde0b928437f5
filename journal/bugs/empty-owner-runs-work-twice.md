# An empty owner let two scopes with one key both run

**Found by** a model, a tester of 0.6.0.

**How it showed.** With an empty owner, as from an unset variable, two overlapping scopes counted 800 and were billed 400, in Python and TypeScript.

**Cause.** Those two took an empty owner for one that resumes a hold. Java and the cluster take it for none.

**Fix.** A scope with an empty owner makes a random one, as it does with none.

**Cost.** A scope with an empty owner no longer resumes a hold.

**Test.** `twin with an empty owner` in `clients/conformance/scopes.csv`, which all three clients run.
