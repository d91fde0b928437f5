# Beside an expired node, a cleanly restarted peer can wait until the renewal

**Fixed in 0.6.0**, unless the peer's machine reboots. Found by a model, a tester of the core, before 0.5.0.

**How it shows.** One certificate of six has expired. A peer stops cleanly, one of its ranges moves meanwhile, and the peer stays unready after its start. When a second peer was restarted regardless, 6 of 24 ranges stopped. Moves to the expired node were accepted and did not finish. The renewal made the cluster healthy.

**Cause.** Over its open links the expired node counts as alive, so it commits changes of members and is not replaced. A restarted peer cannot connect to it, and has to hear from every member once the members have changed.

**Done.** [`status` names the certificate](status-hides-expired-peers.md). No fix of the stall was tried. The node could close its links and be replaced as a dead one is. But nodes usually share a certificate, so that would stop a whole cluster that still serves its open connections.

**Fix.** With its [boot note](../boot-note.md) the peer needs only a majority. After a reboot it still has to hear from the expired node, as from any member that it cannot reach. A move to the expired node still waits for the renewal.

**Test.** The case that showed it passed on real nodes, and was deleted. `ResumeTest` has the rule.
