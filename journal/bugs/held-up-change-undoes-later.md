# A limit change that was held up on the binary protocol undid a later one

- **Found by** a model, which listed it as left open by [the earlier fix](late-unkeyed-put.md).
- **How it showed:** A PUT was held up between a forwarding node and the leader, and its caller got `unknown`. The caller put another size through another node. The first PUT then arrived and was made. The Java client's own connection had the same fault, and that client went on resending a change whose future was cancelled.
- **Cause:** Nothing on the wire said when a change had been sent.
- **Fix:** A fencing token. `Resender` takes a ticket from the leader before each attempt, and sends the change only if the caller still waits afterwards. So any change that the caller makes after giving up has a later ticket. `ChangeTickets` refuses a ticket that is earlier than the last one used on that limit, or than the leader's term. It needs no clock and stores nothing.
- **Rejected:** A deadline in the cluster's time. A caller may give up before its deadline, and the clocks may differ by a second. The limit's version as the token: a PUT of the same size keeps it.
- **The hop before the node** is in [given-up-put-crosses-healed-cut](given-up-put-crosses-healed-cut.md).
- **Cost:** One more round trip to the leader for each change, with no write. Of two changes of one limit that cross on the way, one is resent. Up to 16,384 entries on each node. Callers and forwarding nodes of 0.4.0 are not protected, nor is any before cluster format 5.
- **It kept a far caller out** until [turns](far-change-kept-out.md) were added.
- **Tests:** `LateChangeTest.aChangeThatWasHeldUpOnItsWayCannotUndoALaterOne`, `TicketsTest`, `TallyhallClientTest.aChangeWhoseFutureIsCancelledIsNotSent`.
