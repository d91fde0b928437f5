# A draft that was deleted before its rename stopped the node

**Found by** a model, the tester "disks", by reading. It was not shown on real processes.

**Cause.** The rename failed, and any failure but a full disk stops the node, though a deleted file is promised to be written again.

**Fix.** `PieceFile` copies the draft from its open handle. Asking for the content again would not do: a frozen table can be read only once.

**Cost.** None.

**Test.** `PieceFileTest.aDraftThatIsDeletedMeanwhileIsWrittenAgain`.
