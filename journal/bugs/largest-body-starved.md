# Small batches kept the largest one out

**Found by** a model, by reading, and shown on one node with `-Xmx128m` and a disk that takes 100 ms.

**How it showed.** Beside 24 callers with batches of 200, none of which was refused, 27 of 30 batches of 1,000 calls on 64 meters got `busy`.

**Cause.** A body could take half of what was free. The largest counts as nearly half of that heap's room, so it fitted only while next to nothing else ran.
With a workspace's token it also had to be that workspace's only body.

**Fix.** One body at a time of over an eighth of the room may take all that is free.

**Not taken.** Holding room back for a caller that was refused: it may never come again.

**Cost.** The bound is the same. On the smallest heap one workspace can take nearly three quarters of the room, where it was under half.

**Test.** `BodyRoomTest.oneOfTheLargestBodiesAtATimeFitsBesideSmallOnesOfItsOwnWorkspace`.
