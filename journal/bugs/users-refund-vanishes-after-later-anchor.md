# A subject's refund vanished after a new anchor

**Found by** a model that tested on real processes. The comparison with the sequential reference found a second form: a refund in a later period showed on no row once the limit had turned soft.

**Cause and fix.** The refund counted on the replaced limit, which no read of a subject shows. See [the shared story](refund-after-anchor-changes-users-final-period.md).

**Tests.** `aRefundGivesRoomWhileTheCounterOfItsWorkGoesOn` and `aRefundInALaterPeriodShowsOnTheLimitThatStandsThen`, in `SubjectsAcrossChangesTest`.
