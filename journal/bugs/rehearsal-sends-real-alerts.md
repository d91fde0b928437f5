# A rehearsed restore sent real alerts

**Found by** a model that listed the wrong results which the manual excused with a warning. Unless `--without-webhook` was given, the copy sent `final` alerts with its own figures.

**Cause.** A restore could not tell a rehearsal from a disaster, after which the webhook must come back.

**Fix.** The manual rehearses in a `dev` cluster, which founds itself, and a real restore founds its cluster. Nodes now tell `restore` which it was, and a rehearsal leaves the webhook out.
That first fix missed a drill on nodes like those of production. Either default is wrong for someone there, so `restore` now refuses a backup with a webhook until an option chooses.
Asking whether the old cluster still answers was rejected, since a drill's network may reach the receiver and not production.

**Cost.** A test that wants alerts from a restored `dev` cluster must give `--with-webhook`. So must a recovery script.

**Tests.** `RestoreWebhookTest.aClusterThatFoundedItselfGetsNoWebhookByDefault`. `InitCommandTest` shows on real processes that a restore with neither option is refused, and that `--with-webhook` then keeps the webhook.
