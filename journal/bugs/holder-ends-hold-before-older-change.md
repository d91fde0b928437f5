# A holder ended a hold ahead of a change that was scheduled on 0.6.0

**Found by** a model that read the fix for [the order of due events](credit-ends-before-earlier-hold.md). In the test rig, a hold that expired after a downgrade was billed by the former plan.

**Cause.** Home announces that such a workspace keeps order only once the change is due. Only home's sweeper waited for that, so another holder went ahead while home was away.

**Fix.** Every holder has the waiting change in its limit set. Its sweeper now ends no hold while that change is due and unannounced. The same holds after a restore.

**Rejected.** Announcing at the moment when the format rises would visit every workspace in one entry.

**Limit.** Until it hears from home, such a holder can still admit new work from its share of the former plan, as in 0.6.0.

**Cost.** Those holds stay open until home is back.

**Test.** `DueOrderTest.aChangeThatHasWaitedSinceFormat6KeepsItsPlace`.
