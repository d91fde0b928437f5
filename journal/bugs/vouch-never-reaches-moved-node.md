# A vouch over HTTP never reached a node that had moved

**Found by** two models: a tester of the operator's tools, and one that reran older scripts. It came with [the vouch's ticket](late-vouch.md), and was never released.

**How it showed.** A cluster was started at new addresses. Each `vouch` got `busy`, with the advice to run that same `vouch`, so the cluster stayed down.

**Cause.** An HTTP vouch now comes wrapped with its caller, and `IdentityGuard` looked only for a bare one. The tests and the simulation sent bare ones.

**Fix.** The guard unwraps it, and checks a ticket of its own run, since a node that stays out can ask nobody.

**Not taken.** Only unwrapping: a late copy could then vouch for a later folder's move.

**Cost.** The command line makes one more request.

**Tests.** `VouchingTest.aVouchForAMoveThatWasHeldUpMissesALaterRun`. `FolderCopiesTest` now vouches as an HTTP caller does.
