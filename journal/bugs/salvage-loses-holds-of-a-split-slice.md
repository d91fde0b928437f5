# A salvage lost the open holds of a slice that had split

**Found by** the simulation, and a model that tested 0.8.0 on real processes.

**How it showed.** 17 of 40 commits got `too_old`. Seed 1799601664 of `9106b1f8` shows the same after a merge.

**Cause.** A split leaves usage with the parent, so a newer parent may have counted the commit of a hold that an older image has open. Every such hold became a lost key.

**Fix.** The hold comes back if the parent, and all that split from it, have the same usage as the older image. It also does if only subjects' limits count it, since those counters go with the keys.

If they have billed anything since, or the slice has merged, nothing shows whose work that was. The hold then stays a lost key in a period that is named, since a resent commit could be billed twice. That seed still fails for this reason.

**Cost.** None was found.

**Tests.** `ImageMergerTest.aHoldIsLostOnlyIfANewerParentHasBilledSince` and `salvage-loses-open-holds-of-a-slice-that-split.py`. `aHoldOutlastsOtherWorkOfANewerParent` is expected to fail.
