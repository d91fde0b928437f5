# Callers that reached a new cluster before its restore were billed wrongly

**Found by** a model that ran six clients through the loss of a cluster. 38 of 378 scopes were underbilled, though their work was logged.

**Cause.** The runbook founded a cluster and then restored into it. In between, the cluster answered `not_found` and `no_limit`, which are final for a scope.
A final report that met `not_found` became a record, and that could land after the restore had brought the hold back. "Keep callers away" was the only guard, and callers at the old addresses resend by themselves.

**Fix.** `restore` founds the cluster. The founding plan carries its `Purpose`, so each node knows it before it has a replica, and answers `busy` until it hears that the restore has finished.
A cluster that `init` founded takes no restore. Refusing it does not undo what its callers heard, but no runbook can then come to rely on that order.

| Other option | Why not |
|---|---|
| `init --for-restore` | The default would stay unsafe |
| Found the ranges as loading | Tokens, readiness and nodes that join later need the fact too, and they all have the plan's answer |
| Refuse only a cluster that has answered a caller | Those answers are in no log, and a drill without callers would pass |

**What remains.** Test clusters that found themselves, such as those of `dev`, serve at once and still take a restore. That was [fixed later](dev-answers-before-its-restore.md).

**Test.** `InitCommandTest.aRestoreFoundsAClusterThatRefusesCallersFromItsFirstInstant`, on real processes.
