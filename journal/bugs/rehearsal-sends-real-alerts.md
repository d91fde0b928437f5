# A rehearsed restore sent real alerts

**Found by** a model that listed the wrong results which the manual excused with a warning. Unless `--without-webhook` was given, the copy sent `final` alerts with its own figures.

**Cause.** A restore could not tell a rehearsal from a disaster, after which the webhook must come back.

**Fix.** The manual rehearses in a `dev` cluster, which founds itself, and a real restore founds its cluster. Nodes now tell `restore` which it was, and a rehearsal leaves the webhook out.
Leaving it out everywhere would lose alerts after a disaster.

**Cost.** A test that wants alerts from a restored `dev` cluster must give `--with-webhook`. A drill on nodes like those of production still needs `--without-webhook`.

**Tests.** `RestoreWebhookTest.aClusterThatFoundedItselfGetsNoWebhookByDefault`. `InitCommandTest` shows that a real restore keeps the webhook.
