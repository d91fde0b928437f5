# A late copy of a token's making or revoking undid a later change

**Found by** a model, the tester of the clients, in two forms.

- The link to the directory's leader stalled for 2 s. A token was made and then revoked, both with `ok`. When the link healed, it worked again for good, in 8 rounds of 8.
- Behind nginx with a node paused, `tokens revoke` and `tokens create` both succeeded. The node woke, ran the first DELETE, and removed the new token.

**Cause.** Limit changes had been [fenced](held-up-change-undoes-later.md), and changes of the directory had not. A node resent them by another way while the first copy was still on its way,
and ran whatever it read from a socket. Drains, pins and a restore's marks went the same way.

**Fix.** The same rule, with the same `ChangeTickets`. `ChangeSender` takes a ticket from the directory's leader, checks that the caller still waits, and only then sends.
The command line holds the ticket itself. No admin change, a `vouch` included, is started for a caller who has hung up.

**Beside it,** a voter of the directory whose one link to the leader was cut answered every change `unknown`, since it stood in for the leader itself. It now asks through another voter.

**A pin** was skipped, with `ok`, where the asked node's own copy already agreed, so through a stale node it did nothing. The tester of this fix found that. It now always goes to the directory (`aPinIsMadeEvenIfTheAskedNodeBelievesThatItStands`).

**Rejected.** A change that names the settings' version: any other change would refuse it, and a drain has no version.

**A slip.** The exchange's timer does not run once its caller has gone, so each such caller would have kept one of the node's 1,024 places for admin calls. `whetherCallerWaits` now always answers.

**Cost.** One more round trip for each change, and two from the command line. A change that could not be sent at all is now `busy`, where it was `unknown`.

**Tests.** `TokenChangesTest`: `aTryThatWasHeldUpCannotUndoALaterChange`, `aChangeWhoseCallerHasGoneIsNotMade` and `everyNodeCanChangeATokenWhileItsLinkToTheDirectorysLeaderIsCut`.
The conformance scenario `test_an_admin_change_with_an_overtaken_ticket_changes_nothing`.
The three Java tests fail without their part of the fix.

Tickets first began at a random number. That one extra draw made seed 4 of `SpreadTest.movedRangesJoinTheirLeadersReplicaSets` leave 5 ranges outside the sets, where it allows 3. They now begin at a multiple of the term,
which is simpler and needs no luck. That test's bound was itself wrong: of seeds 1 to 60 it fails on one in 0.4.0, and on three now, and 53 or more leave none outside.
When later changes made seed 4 fail again, it was replaced by a bound on the sum of eight seeds: 1 a run, where it was 3.
