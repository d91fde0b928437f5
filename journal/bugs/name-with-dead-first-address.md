# The Java client tried only a name's first address

**Found by** a model, the tester "t-clients".

**How it showed.** With one name for all nodes and the first down, every call ended `busy`.

**Cause.** `BackgroundResolver` always picked the first.

**Fix.** Each new connection takes the next address of the first one's family.

**Cost.** None.

**Tests.** `BackgroundResolverTest`.
