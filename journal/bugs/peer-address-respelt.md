# Spelling an address another way took the cluster down

**Found by** a model, the tester "replication", at 0.4.0.

**How it showed.** After a rolling restart from `127.0.0.1:P` to `localhost:P`, no node was ready.

**Cause.** The claimant answered at its old address, and was taken for the holder. Its frames without a greeting were trusted too, and counted as signs of the holder's life.

**Fix.** An answer from the claimant shows that the old address is vacant. A node greets in every frame until it has been ready at its new address. From format 5, a frame without a greeting carries a checksum of its sender's address, and counts only if that is the known one.

**Not taken.** Trusting a connection once its greeting is admitted: the logic knows no connections, and one that was admitted before a move would stay trusted after it.

**Cost.** Four bytes in a frame.

**Test.** `MovedFoldersTest.anAddressMayBeSpeltAnotherWay`, `PeerTransportTest.aRefusedRunsFramesDoNotCountBetweenItsGreetings`.
