# In a cluster of two, a copy and its cut-off original both decided

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** The copy was ready after 30 s. The original went on acknowledging, and those charges were gone when it exited.

**Cause.** Silence was taken for a move, though an only replica needs no peer to decide.

**Fix.** That of [the cut-off majority](copies-beside-cut-off-originals.md): an only voter is never outvoted.

**Cost.** Such a move needs a `vouch`.

**Test.** `FolderCopiesTest.silenceHandsNoMajorityToCopies`.
