# A late copy of a long extension counted from a later, shorter call

**Found by** a model that tested [call numbers](late-report-outlasts-expiry.md). No release had it.

**How it showed.** Call 1 extended a hold by ten minutes, and five seconds later call 2 asked for three seconds. A copy of call 1 then moved the expiry by five seconds.

**Cause.** A hold kept only each sender's latest call, and an earlier number counted from that.

**Fix.** `Renewals` drops a call only when a later one of its sender asks for at least as long. The script now shows no movement.

**Rejected.** Ignoring every earlier number is simpler, but a call that was overtaken on its first way must still get its whole time.

**Cost.** About 17 bytes in a hold for each of at most 16 calls. A sender with one time to live takes one place. A sender that asks for less each time takes one for each call, so a copy from over 16 such calls ago can still lengthen the hold. The hold's stored form changed, within format 7.

**Tests.** `LateExtensionTest.noCopyExtendsAHoldWhateverItsSenderAskedForBetween`. The audit now rejects an expiry that rises without an unanswered call, and `LateCopyAuditTest` shows that with doctored histories.
