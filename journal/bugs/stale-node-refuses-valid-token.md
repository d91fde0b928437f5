# A node with an old copy answered `unauthorized` to a valid token

**Found by** a model, the tester "clients". A cut-off node refused a new token for good, and clients gave up a third of their bills. With no fault, a token used
right after it was made was refused in 5 tries of 30.

**Cause.** Any hash that was not in the node's copy was wrong, however old the copy.

**Fix.** A token exists before a caller shows it. So it is wrong only if the copy was [confirmed](restarted-node-accepts-revoked-token.md) at least 250 ms after the
connection first showed it. Until then an HTTP call waits, with at most 4 KiB of its body kept, and a binary one gets `busy`. If confirmations have stopped, it is `busy` at once.
A lease alone would not do: a token made within the lease would still be refused, unless making one waited the lease out.
The cost is that a wrong token's first refusal on a connection takes up to about 0.8 s.

**Tests.** `TokensTest.aTokenIsWrongOnlyByACopyThatWasConfirmedAfterItWasShown`.
