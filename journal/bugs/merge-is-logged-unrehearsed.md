# A merge was logged before it was known to apply

**Found by** a model that read the code of 0.7.0.

**How it showed.** In the simulation, a bug that stops a range at its logged merge stops the neighbour too, until a release mends it.

**Cause.** The merge is committed, so a mended release will apply it, with the neighbour as it was at its seal. If the neighbour went on, its later decisions would be lost or made twice. So nothing can help once the merge is logged.

**Fix.** The leader first runs the merge on a copy of its state, and does not log one that throws. The seal then runs out. A state of over 4 MiB is not copied, and only the neighbour's image is read.

**Left open.** A bug that shows only in the real apply still stops both (`StoppedMergeTest.theSliceGoesOnIfHomeStoppedAtTheMerge`).

**Cost.** The decision thread copies up to 4 MiB for each merge, which only cold ranges make.

**Test.** `ContainmentTest.aMergeThatWouldThrowIsFoundOutBeforeItIsLogged`.
