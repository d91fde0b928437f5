# `feed --once` stopped early on a machine with a slow clock

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** It exited 0 with 10,000 of 25,000 rows.

**Cause.** It compared the cluster's `complete_through` with its own clock.

**Fix.** A page of the feed gives the cluster's time as `as_of`, and the command starts from the first that it sees. The list of workspaces has that field already, but a token for one workspace may not read it.

**Cost.** One more field in each page. Nodes of 0.6.0 lack it, so the fault remains against them.

**Tests.** `FeedCommandTest` has a cluster whose clock is a day ahead, and `RemoteCommandsTest` checks that a real node gives the field.
