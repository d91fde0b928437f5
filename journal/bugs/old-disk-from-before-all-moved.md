# An old disk stayed out once every peer had moved

**Found by** a model, the tester "b-ident". 0.4.0 has it too. Nothing was lost.

**How it showed.** A snapshot from before all three nodes changed address was not ready after 90 s, a restart or a `vouch`. It refused both sound peers as having "run in a copy of this cluster".

**Cause.** `AddressClaims.judge` refused a peer's move if that peer knew a later run of this node. Only `IdentityGuard.faceRival` raised this node's revision, and it listens only to a peer at the address that the disk knows.

**Fix.** A run that has heard no member yet takes that word from a settled claimant too, if the later run is the only thing that they disagree on. It counts as displaced, as it would have beside a peer that had stayed.
So the peers still refuse it while its successor runs, and it needs their majority. Old folders that were left behind together hear each other, and raise nothing.

**Beside it.** `askClaimant` also asked the claimant about its own identity while the holder had been heard in the last 5 s, so a quick move logged that error and was then accepted. It no longer asks that.

**Test.** `OldAddressesTest`. No test reads the log for the false error.
