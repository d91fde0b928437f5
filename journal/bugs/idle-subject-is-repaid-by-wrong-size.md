# An idle subject's overage was repaid by a size that it never had

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** Nothing visits a subject's row when its limit changes, so the row later catches up with the sizes that it missed. It lost track of an ended override, took the sizes of a limit that it had never counted on, forgot that holds count against a hard size, and moved two counters on in the wrong order. An override could also overtake a scheduled change, and a split dropped the replaced period that a refund needs.

**Fix.** Each of those is mended for limits of cluster format 7. The first fix of the split divided that ended period's budget, which one replica may have packed and another not. Their images differed, so the child now gets the period alone.

**Four later fixes.** A deleted lifetime limit's override was dropped at the row's next tidying, and the limit's own size then repaid its overage. It now stays while that overage does.

If a counter's limit came back in the next period, the counter took that version as its last visit, and missed its successor's sizes. It now keeps its own.

A counter with an override skipped every size that it had missed. But holds take none of a soft size, so it now repays by its override wherever the limit was soft.

If a `replace` had given a subject two counters, and a change of plan then joined them, each was repaid alone by the later sizes. `used + overage` was right, but the overage was nearly always too low. Links keep only their last direction, and not when the counters met.
So the limit that comes back now stores a `Join`, with both sides' counters and sizes. A row repays each side alone up to there, and both together afterwards.
A throwaway generator of one idle subject's histories showed 44 differences from the reference in 10,000, and none in 12,000 with the fix.

**What failed.** Inheriting every successor's sizes does not mend the joins. Making a new limit at each return was rejected, since each change of softness would use up one of a workspace's 8,192 limits.

**Cost.** A join takes a few bytes for each limit and former size. It counts towards the 4 MiB of a workspace's limits, and goes at that limit's next join once no row can need it.

**Test.** The stories of `ReferenceStoriesTest` with the limit `users`.
