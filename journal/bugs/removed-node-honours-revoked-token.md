# A removed node honoured a revoked token

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A node that was removed, and started again on its folder, allowed a charge just after `tokens revoke` had succeeded.

**Cause.** A revocation waits only for members. The removed node still took its peers' word that its tokens were current.

**Fix.** A node that has heard of its removal doubts its tokens, and so answers `busy`.

**Cost.** None.

**Tests.** `SettingsTrustTest.aRemovedNodeThatStartsAgainDoesNotTrustItsCopy`, and `removed-node-honours-revoked-token.py`.
