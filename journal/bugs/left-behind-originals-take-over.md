# Originals that were left behind took over from a majority that was cut off

**Found by** a model, the tester "identity", after the first fixes for 0.5.0.

**How it showed.** Two nodes of three had moved, and their old machines were booted again. Thirty seconds into a partition the third node took both originals back. Up to 23 of 24 keys were decided twice, and as many charges were lost.

**Cause.** [An earlier fix](copies-beside-cut-off-originals.md) let a claimant that is not moving skip the majority rule, as one that has been ready at its new address. An original is not moving either, and it raises its revision above its successor's when it hears of it.

**Fix.** The write that raises the revision also notes that the folder is displaced. Until it is ready again it counts as a node that is moving: it needs the majority, and is no part of one. A `vouch` lets it return from a silent successor, unless that has called since the start. Originals that make a majority also [mark themselves as copies](originals-after-a-replaced-disk.md).

**Not taken.** Making the successor's address the original's home, as if it had moved from there. Its next start would mark it, and a vouch meant for a range would have counted against a successor that runs.

**Cost.** A majority that returns from silent successors needs a `vouch` for each node. The node file has a new field.

**Test.** `MovedFoldersTest.originalsThatWereLeftBehindGainNothingFromSilence`, `originalsReturnOnAVouchOnceTheirSuccessorsAreSilent` and `noVouchCountsBesideASuccessorThatRuns`.
