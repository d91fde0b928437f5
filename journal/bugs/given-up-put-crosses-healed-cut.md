# A PUT that its HTTP caller had given up undid a later one when a cut healed

- **Found by** a model, the tester of the core.
- **How it showed:** Packets between a caller and its node were dropped for 2 s. The caller closed the connection and put another size elsewhere. When the cut healed, 8 of 8 limits went back.
- **Cause:** The caller's kernel sends a closed socket's request again, and its FIN only once that is acknowledged. The node delayed its acknowledgement, and looked for the hang-up at once.
- **Fix:** Before a change the node acknowledges at once, and waits for the connection's round trip as its kernel has measured it (`Sockets.acknowledgeNow`).
- **Cost:** Each change waits that round trip, and 1 ms at least. It needs Linux's epoll transport.
- **Test:** `ForwardedCallsTest.aChangeWaitsARoundTripForAHangUpThatItsCallersKernelHasKeptBack`. The kernel's part needs a packet filter, and was checked with the tester's script.
