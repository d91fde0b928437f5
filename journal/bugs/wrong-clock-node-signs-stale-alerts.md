# A node with a wrong clock sent alerts that receivers refused

**Found by** a model that tested the connectors on real processes.

**How it showed.** One of three nodes was ten minutes off. Its alerts failed the receiver's check of `webhook-timestamp`, while `status` said `healthy`.

**Cause.** `WebhookSender` dated each post by the machine's clock.

**Fix.** It uses the agreed time whenever the node's clock shows another. Otherwise it keeps the machine's, so that a test cluster whose clocks have all been stepped still reaches a real receiver.

**Test.** `WebhookSenderTest`.
