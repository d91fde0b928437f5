# A restore raised a limit, and dropped overage from the invoice

**Found by** a model, the tester "operator", on real nodes.

**How it showed.** After a cut to 1,000, two holds overlapped and the first committed 5,000. The old cluster had overage 4,100; the restored one had limit 5,000 and overage 100.

**Cause.** A commit's admission was taken as proof that all earlier lines had fitted. But lines are in the order of their reserves.

**Fix.** Only charges prove room. A cut's stop is bounded by what can have been taken at its moment. If that leaves it open, the restore asks for the cut's `period_limit`. That also ends the opposite fault, a commit that read as overage after a cut had stopped at its hold. See [restore.md](../restore.md#exact-or-named).

**Cost.** A restore whose logs leave a period open is refused until it gets `--accept-guesses`.

**Test.** `RestoreChangesTest.overageOfOverlappingHoldsAfterACutIsKept` and `aCutThatMayHaveStoppedAtAHoldNeedsItsPeriodLimit`.
