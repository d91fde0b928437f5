# An early export left a period in no window

**Found by** a model, the tester "leads".

**How it showed.** A window was exported 13 s before its end, with exit 0. A customer imported just afterwards had a month that
ended inside it, which no export then had.

**Cause.** The command checked only that the rows it found were final.

**Fix.** It first reads the cluster's time, which the list of workspaces now gives as `as_of`, and refuses a window that has not
ended. Within 2 s of the end it waits, since a range's time may lag that node's.

**Not taken.** The command's own clock, which nobody checks; it is used only if the node gives no time. Letting each workspace's home
judge: a workspace made after the listing and before the window's end would still be missed.

**Cost.** One more call.

**Test.** `BillingCommandsTest.aWindowThatHasNotEndedIsRefusedThoughNoKnownPeriodEndsInIt`.
