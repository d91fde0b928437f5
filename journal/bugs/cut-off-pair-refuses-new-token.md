# Two cut-off nodes called a valid token wrong

**Found by** a model, the tester "t-clients", in the fix of [stale-node-refuses-valid-token](stale-node-refuses-valid-token.md): 20 calls of 20 got a final `unauthorized`.

**Cause.** A peer's word served both for honouring a token and for refusing one. Two nodes with a range's majority gave each other that word.

**Fix.** Only the directory's leader can show that a copy lacks no token. A node asks it when it meets a token that it does not know, four times a second at most.
Passing the leader's word on between peers would not do: a replica set need not share a range with any other.

**A fix that was not enough.** At first the leader answered on its own belief that it led. The tester "b-vouch" cut it off so that the others elected at once, and it
refused their new token until it stepped down (`deposed-directory-leader-refuses-token`). It now commits an empty entry first, one at a time for all who ask.

**Cost.** While the directory is down, a wrong token gets `busy`.

**Tests.** `SettingsTrustTest.onlyTheDirectorysLeaderShowsThatACopyLacksNoToken` and `aLeaderOfTheDirectoryThatHasJustBeenCutOffConfirmsNothing`.
