# A limit that was put again had usage rows for the time between

**Found by** a model, while it fixed [rows from before a limit was made](../bugs-found.md#two-figures-that-misled-support).

**How it showed.** A customer who left in February and came back in May had final, empty rows with the plan's size for March and April. A rate limit that was put again made
every earlier window `invalid`, even one in which it had not existed.

**Cause.** Reads took a live limit to have been live ever since it was first put.

**Fix.** `Limit.mayBeLiveFrom` skips the deletions that a limit already remembers for restores. A period with work or an open hold always has its row.

**What remains.** A limit knows its last seven deletions apart, and not when one began before 0.3.0. For those the empty rows stay, since leaving them out could hide a period in which the limit was live.

**Tests.** Three in `EndedPeriodsTest`, from `aLimitHasNoRowInAPeriodThroughWhichItWasDeleted`. `AcrossPeriodsTest`'s model now demands that the row is absent.
The audit and the history check demanded it, and now let it be missing only where a deletion can have lasted through the whole period.
