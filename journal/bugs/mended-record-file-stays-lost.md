# Keys stayed `busy` after their file was mended

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A single node read a block with a flipped bit. With the right file back, 524 of 6,000 keys still got `busy`, and `status` still said to mend the disk.

**Cause.** The manifest stores a bad block and its loss, and only a failed read was ever tried again. A merge could also copy the file without that block, which left nothing to mend.

**Fix.** At a start, each bad block whose loss still stands is read again, and the loss ends if it is sound. Until then the file stays out of merges, and a merge of several files that meets new damage gives up.

Reading the blocks again while the node runs was rejected. The node has the file open, so it would not see a replaced one, and a merge that had already skipped the block could then have dropped its records unnoticed.

**Cost.** A damaged file is not trimmed or joined until it is mended or expires.

**Tests.** `RecordDamageTest.aLossEndsOnceTheRightFileIsBack`.
