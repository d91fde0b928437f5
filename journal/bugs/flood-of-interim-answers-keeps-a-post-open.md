# A flood of interim answers kept a webhook's post open

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A receiver that sent `102 Processing` without a pause kept a post open for 16 to 36 s, and not 10.

**Cause.** The timeout interrupted the posting thread, which acts only when a read blocks.

**Fix.** It also cancels the request, which closes its socket.

**Cost.** None.

**Tests.** `WebhookSenderTest.aFloodOfInterimAnswersIsCutOffWithItsPost`. The flood was not run again on real processes.
