# A late drain hit a later node of that name, and a late pin had no ticket

**Found by** a model, by reading [the fix for late changes of the directory](late-making-revives-revoked-token.md). Both were then shown in tests.

**How it showed.** A `drain` was held up with its ticket. The node was wiped and joined again under its name, and the late copy drained it.
A pin was made though its caller had hung up while it waited for the directory.

**Cause.** Tickets are ordered by the node's identity, but an operator gives a name, which is looked up on arrival. The new identity had no ticket to be compared with.
A pin went to the directory as the node's own change, so only the first look for a hang-up applied, and the command line's ticket did not.

**Fix.** A node's registration uses up a ticket for it, so no earlier one drains or removes it. A split is a `TicketedChange`, whose pin has its caller.

**Cost.** From the command line, a split with a pin takes one more request.

**Tests.** In `TokenChangesTest`: `aDrainThatWasHeldUpMissesALaterNodeOfThatName` and `aPinWhoseCallerHasGoneIsNotMade`.
