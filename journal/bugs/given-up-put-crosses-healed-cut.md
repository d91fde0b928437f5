# A PUT that its HTTP caller had given up undid a later one when a cut healed

- **Found by** a model, the tester of the core.
- **How it showed:** Packets between a caller and its node were dropped for 2 s. The caller closed the connection and put another size elsewhere. When the cut healed, 8 of 8 limits went back.
- **Cause:** The caller's kernel sends a closed socket's request again, and its FIN only once that is acknowledged. The node delayed its acknowledgement, and looked for the hang-up at once.
- **Fix:** Before a change the node acknowledges at once, and waits for the connection's round trip as its kernel has measured it (`Sockets.acknowledgeNow`).
- **Second fix:** That wait cannot help behind a proxy, or if the FIN is lost again. So an HTTP caller may hold the [ticket](held-up-change-undoes-later.md) itself (`CallerTickets`), and the Python and TypeScript clients and the command line do. Asking for it is a header on the same request, which a node of 0.4.0 ignores.
- **That broke once, unreleased:** when requests that 0.4.0 lacks came to be answered `busy`, these callers could change no limit under a leader of 0.4.0. Its refusal now counts as ticket 0 (`TicketsTest.aCallerThatAsksAnOlderNodeForATicketGetsNone`).
- **No fix is possible** for a plain request whose hang-up is held back: the node gets the same bytes as from a caller who has just sent it and waits.
- **Rejected:** Closing with `SO_LINGER` 0. It does not recall a packet that has left, and `fetch` cannot do it.
- **Cost:** Those callers make two requests for each change, and the first is answered 503. They must begin again when overtaken: of 1,000 changes of one limit from 16 Python threads all were made, but from 64 threads 1 to 4% ended `busy`. Not lengthening the pauses made that worse. Each change waits that round trip, and 1 ms at least. It needs Linux's epoll transport.
- **Test:** `ForwardedCallsTest.aChangeWaitsARoundTripForAHangUpThatItsCallersKernelHasKeptBack`. `test_a_change_with_an_overtaken_ticket_changes_nothing`, and each client's test of the header. The kernel's part needs a packet filter, and was checked with the tester's script.

**Checked** by a model that did not write this. It holds: only a second word from the caller can show that it still waits, and a plain request has none.
