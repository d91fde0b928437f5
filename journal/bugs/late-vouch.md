# A late copy of a `vouch` vouched for a later disk

**Found by** a model, a tester of the operator's tools.

**How it showed.** A proxy held a `vouch`, and the command line got its answer from another node. Later the node came back on an old copy beside a peer that was down.
The proxy then delivered the request, and 24 of 24 acknowledged charges were gone.

**Cause.** The node's run was read when the request arrived, so the tie to a run covered only the hop between nodes.

**Fix.** A vouch takes a `Tallyhall-Ticket`, as a drain does, and the command line already asked for one. The directory may be down, so the ticket is worked out from the runs of the nodes
named and from the time of day (`VouchTickets`). Any node accepts it for 15 to 30 s, while those runs last. For a caller without a ticket, the node looks for a hang-up again once it knows the runs.

**Not taken.** A ticket that only one node knows: a resend in doubt could not go to another. A life alone: a node restarts in less.

**Cost.** The command line makes one more request. With `--all`, every node is asked for its run before any is vouched for, which takes up to a second more for each 32 nodes.

**What is left.** A caller without a ticket, such as the command line of 0.4.0, and a call to a node of 0.4.0. Such a request looks like a new one while its hang-up is held back.

**Tests.** In `VouchingTest`: `aVouchThatWasHeldUpMissesALaterRun` and `aVouchsTicketExpires`.
