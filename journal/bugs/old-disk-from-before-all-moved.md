# An old disk stays out once every peer has moved

**Found by** a model, the tester "b-ident". 0.4.0 has it too. Not fixed; nothing is lost, and an empty folder ends it.

**How it showed.** A snapshot from before all three nodes changed address was not ready after 90 s, a restart or a `vouch`. It refused both sound peers as having "run in a copy of this cluster".

**Cause.** `AddressClaims.judge` refuses a peer's move if that peer knows a later run of this node. Only `IdentityGuard.faceRival` would raise this node's revision, and it listens only to a peer at the address that the disk knows.

**Why it is not simple.** An original that was left behind by a wholly moved cluster sees the same, and must stay out.

**Beside it.** `askClaimant` also asks the claimant about its own identity while the holder was heard in the last 5 s, so a quick move logs that error and is then accepted.

**Case.** `testing/known-issues/cases/old-disk-from-before-all-moved.py`.
