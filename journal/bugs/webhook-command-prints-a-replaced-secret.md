# `webhook set --new-secret` printed a secret that its own first attempt then replaced

**Found by** a model that tested the command line of 0.8.0.

**How it showed.** The first attempt was slow, and the resend succeeded. The first then arrived under the same ticket and drew another secret, so the receiver rejected every alert.

**Fix.** That call is not resent once an attempt is in doubt. It ends as `unknown`, and `webhook show` gives the secret.

**Cost.** The command no longer gets past a silent node by itself.

**Tests.** `ApiTest.butTheMakingOfAWebhooksNewSecretIsNot`, and `webhook-command-prints-a-secret-that-its-own-attempt-replaces.py`.
