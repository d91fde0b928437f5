# An idle subject's overage was repaid by a size that it never had

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** Nothing visits a subject's row when its limit changes, so the row later catches up with the sizes that it missed. It lost track of an ended override, took the sizes of a limit that it had never counted on, forgot that holds count against a hard size, and moved two counters on in the wrong order. An override could also overtake a scheduled change, and a split dropped the replaced period that a refund needs.

**Fix.** Each of those is mended for limits of cluster format 7. The first fix of the split divided that ended period's budget, which one replica may have packed and another not. Their images differed, so the child now gets the period alone.

**What stays open.** If two counters of one subject are joined, and their limit is replaced by the other one again before the row is visited, each is repaid alone. `used + overage` is right, but the overage is too low. The links between limits keep only their last direction. Inheriting every successor's sizes was tried, and does not mend this.

**Test.** The stories of `ReferenceStoriesTest` with the limit `users`. `aSubjectsTwoCountersAreRepaidAsOne` is expected to fail.
