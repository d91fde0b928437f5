# Snapshots taken around a move do not start together

**Found by** a model that tested the recovery rules on real processes, in three runs of three.

**How it showed.** Four nodes' folders were copied one after another, and balancing moved a replica in between. All four copies were adopted and started. The three earlier ones went on under
the old membership. The later one had other commits in that range, so it became their rival, and the ranges that needed it stayed unavailable. If all started together, that node stayed unready while `status` said `healthy`. No key was lost that the copies had.

**Cause.** Most of that range's disks were old copies, which the promises exclude. They really made a second history, and the comparison rightly found it. The manual had promised that such snapshots start.

**Done.** The manual now says to stop the nodes first, or to use a backup.

**Not done.** Keeping the rivalry to that one range would let the others go on, but a node's ranges share their key records, which is why it covers the node.

**Since 0.7.0** `status` [names the node that is not ready](healthy-beside-unready-nodes.md). No safe rule was found that ends the wait unaided. Until the later folder starts, the three earlier ones have exactly the bytes of a power cut before the move, so they must go on.
From then on each side has commits that the other lacks. Making the later node ready would throw away the only copy of some acknowledged decisions, which only an operator may choose.

`status` also advised a `vouch` that was refused, since the other three knew from their boot notes that their folders were old. Giving the later node an empty folder did not help either.
Beside an old or damaged disk it now advises stopping one side and salvaging (`DiagnosisTest.rivalsAreAdvisedNoVouchThatAnOldDiskWouldRefuse`). On real processes, that salvage exited 0 once the later node was stopped.
