# One aborted PUT during a failover made a node answer `moving` for ever

- **Found by** a model, the tester of the core, in [the fix with tickets](held-up-change-undoes-later.md). It was never released.
- **How it showed:** Callers reset their PUTs' connections while a leader was killed. By the third failover one node answered `moving` to every call for that range.
- **Cause:** After taking a ticket, `Resender` went on through the HTTP request's timer, which drops its tasks once the request has ended. The call never ended, and if it was a gate's probe the gate never opened.
- **Fix:** It goes on through its own scheduler (`afterReadingSockets`). A listener can no longer hold up a call.
- **Test:** `TicketsTest.aProbeWhoseCallerHasLeftStillOpensItsGate` pins the gate. The hook that failed is gone, so only the tester's script was seen to fail before and pass after.
