# A merge deleted a file that it had failed to read once

**Found by** a model, the tester "disks".

**How it showed.** One read of a merge got EIO on a lone node. All 4,007 keys were `busy` from then on.

**Cause.** The merge skipped the blocks as [damaged](passing-read-error-stops-workspaces.md), wrote its output without them, and retired its inputs.

**Fix.** A merge that cannot read a block gives up, unless an import has replaced that block. The file is left out of merges until it can be read.

**Cost.** A file with a bad sector may stay unmerged until it expires.

**Test.** `FailedReadTest.aMergeKeepsAFileThatItCouldNotRead`.
