# A subject's hold stays until its expiry if a vouch lost its binding

**Found by** a model that tested a lossy `vouch` on real processes. That model guessed the cause, and another showed it on the test rig, but not in that run.

**How it showed.** `held` stayed above the holds that look-ups showed as open. Usage was exact.

**Cause.** A subject's hold lies with its subject, and a binding at the key's own position leads there. The two can be in different ranges, and the vouch lost only the binding. So `held` is true: the hold is open, and no call without a subject finds it. A release then voids the key, and frees nothing.

**Not fixed.** A recount could have each holder bind its subjects' holds again, but the key may by then have another answer. The hold ends at its expiry, and until then it only takes room.

**Tests.** `RecountTest.aSubjectsHoldWhoseKeyLostItsWayThereEndsAtItsExpiry`. `orEarlierIfItIsReleased` is expected to fail.
