# A `decide` token could not read a user's usage

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** The read got `forbidden`, though the manual allows it and a check gave the same row.

**Cause.** Reading one subject's usage had the scopes of listing all subjects.

**Fix.** It has the scopes of reading a workspace's usage.

**Cost.** None.

**Tests.** `SecurityTest.eachScopeOpensItsOwnCalls`.
