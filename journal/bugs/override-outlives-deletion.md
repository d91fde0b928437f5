# An override outlived the deletion of its limit

**Found by** the comparison with the sequential reference. A limit was deleted and at once put again as a soft one, and a subject kept its override.

**Cause.** An override outlasts a replacement by a limit with another anchor, zone or softness. The code recognised a replacement only by its time, so a deletion in the millisecond of the next PUT looked like one.

**Fix.** From cluster format 7, the two limits must also have the same version, which only a replacement gives them. This costs nothing.

**Test.** `FormerSizesTest.anOverrideEndsWithADeletionInTheMillisecondOfTheNextPut`.
