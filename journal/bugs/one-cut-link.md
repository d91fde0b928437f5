# With one link cut, ready nodes never got a third of their calls decided

- **Found by** a model, the tester of histories.
- **How it showed:** Only the link between two of three nodes was cut. Each stayed ready, and answered `moving` for every range that the other led.
- **Cause:** A forwarder only ever went to the leader's own address.
- **Fix:** If a node still names a leader that the router has lost for a second, the router asks that node to relay the attempt. The relay checks the caller's token, makes one attempt, and is never relayed again. The Java client gets round a cut in the same way.
- **Rejected:** Handing leadership to the node that both reach. It would lead everything, and a forwarder that holds no replica would still be cut off. Turning unready: both nodes would, though each can decide.
- **Mended after a tester's retest:** Relaying waited for a hello that said format 5, which connections made during an upgrade never get; now any node of 0.5.0 is asked. And a relay said `unknown` once its attempt was overdue, which lost every answer over slow links; now it waits.
- **Cost:** One request in the protocol. A relayed call makes two or three more trips, and calls in the first 1.5 s of a cut wait or time out.
- **Test:** `RelayTest`. The simulation's callers reach every node, so it does not have this fault.
