# A denial in a split workspace named a limit that resets too early

**Found by** a model that read the code after it had mended [the same fault in checks](check-names-limit-that-resets-first.md).

**How it showed.** Holds filled a workspace's monthly limit, and a user's hourly limit was full too. An unsplit workspace named the month. A split one named the hour, so its `resets_at` promised room that would not come. Two limits of the workspace itself did the same.

**Cause.** A range denied as soon as it knew one limit to be full, although only home knew the room of the other.

**Fix.** From format 9 a denial stands only once the room of every hard limit that resets later is known (`ClaimJudge.namingTheLastToReset`). Otherwise the call becomes a claim. If its subject or member has denied it, the claim says so. Home then pays nothing, and only chooses the limit to name.

**Cost.** At first each such denial took a claim, and [was not decided while home was away](denial-waits-for-an-absent-range.md). It now takes one only if home's pool lacks the amount too. Nothing changes for a single limit, or while the range's own share of the later limit covers the amount.

**Test.** `DenyingLimitTest.aDenialWaitsToLearnWhetherALaterLimitIsFullToo`, and `split-denial-names-an-early-reset.py`.
