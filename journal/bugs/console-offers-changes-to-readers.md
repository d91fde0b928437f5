# The console offered changes to a token that may only read

**Found by** a model that tested the console.

**How it showed.** A worker filled in a change and confirmed it, and only then learned that the token could not make it.

**Cause.** No call told a token what it may do.

**Fix.** A workspace's page first asks `/console/access`, and shows its buttons unless the token may not bill in that workspace. The node still checks each change.

**Not taken.** Asking for a change's ticket needs no new path, but behind a proxy that drops the header it would make the change.

**Cost.** One more request when such a page opens.

**Test.** "offers no change to a token that may only read" in `testing/console/billing.test.js`.
