# The webhook's secret followed from its URL

**Found by** a model that gave two unrelated clusters the same URL. They printed the same secret, so anyone who knew the URL could sign a `final` alert.

**Cause.** The secret was an HMAC of the URL under the cluster's credentials, so that two nodes would make the same one. Without credentials the key was the constant `node`.

**Fix.** A secret is 32 random bytes. A PUT names the setting that it replaces, and the directory refuses it if that has changed. The caller gets `busy`, and its resend gets the secret that won.
That also stops a node with an old copy of the settings from putting a replaced secret back. `webhook set --new-secret` replaces a secret and keeps the URL.

A stored secret of the old kind is recognised by making it again. `webhook set` and a restore replace it, and each node logs a warning until then.

**Not chosen.** An upgrade could replace such a secret by itself. But the receiver would go on trusting the old one, so forgeries would still pass, and it would refuse every real alert until they were dropped.
Only the operator can change the receiver, so the changelog has that step.

**Cost.** A PUT can get `busy` once. While the directory's leader runs 0.6.0, the last of two simultaneous PUTs wins.

**Tests.** `WebhookCommandsTest`, and `TokenChangesTest.ofSecretsThatReplaceTheSameOneOnlyOneIsKept`.
