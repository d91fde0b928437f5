# A cut-off part of a cluster honoured a token whose revocation had succeeded

**Found by** a model, from the manual, which accepted it. Two nodes of five that held a range's majority were cut off from the directory. A token was revoked with `ok`, and 20 s later they still took it.

**Cause.** Such nodes cannot tell a cut from a directory that is down, in which they must go on deciding. The revocation answered as soon as the directory had it.

**Wrong guess.** That no fix is possible, since the cut-off side can learn nothing. A second model pointed out that this says nothing of the other side: the false thing was the `ok`.

**Fix.** `Revocations` asks every member to reach the new version. It answers `ok` only if the silent ones are the majority of no range, and otherwise `unknown`, with their names.
A lone silent node is not waited for: it sees no leader, so its trust runs out in 12 s.

**A second fault,** found while checking that last sentence. A node that hears its leader but cannot send saw a leader for ever, and never could fetch the new copy.
`SettingsTrust` now counts a newer version that it has merely heard of as doubt.

**Cost.** A revocation calls every member once, and takes 1.2 s while one is silent. While a range has lost its majority, a revocation takes effect but is answered `unknown`.

**Tests.** `TokenChangesTest.aRevocationIsNotDoneWhileARangesMajorityHasNotHeardOfIt`, `aRevocationThatIsDoneHasReachedEveryNodeThatAnswers`, and `SettingsTrustTest.aNodeThatHearsButIsNotHeardSoonStopsTrustingItsCopy`.
