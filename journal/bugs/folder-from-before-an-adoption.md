# A folder from before an adoption was advised to stop the whole cluster

**Found by** the simulation, in seeds 6876 and 8432 of `6a9e7859` with `--lanes 0.4`.

**How it showed.** All nodes had moved by `adopt`. One later got back a disk from before that, and never became ready. It said that it heard no node, and advised stopping and adopting all of them.

**Cause.** It did hear its peers, but dropped their answers because the adoption had changed their cluster's id. Staying out is right, since folders of the two clusters must never mix. The advice would have caused an outage and mended nothing.

**Fix.** A moved node that finds one of its own peers in another cluster now says that its folder lacks an adoption. It advises adopting that folder alone if it was passed over, and emptying it if it is an old copy. The simulated operator follows that advice. This costs nothing.

**Test.** `AdoptionTest.aMovedFolderThatWasPassedOverIsToldThatItAloneLacksTheAdoption`. Both seeds pass with the fix.
