# The copy of a lone node did not look for its original

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** It was ready beside its running original, and decided 24 of 24 keys again.

**Cause.** `CopyCheck` skipped a node with no peers and no seeds. Dropping that clause alone would not have done: an only replica without witnesses led while the check ran, and went on after it.

**Fix.** Every node that has moved asks. An only replica waits for the result, and a node that may already lead one exits when it finds that it is a copy.

**Cost.** A lone node's move takes 3 s.

**Test.** `FolderCopiesTest.copiesKeepOutEvenWhileTheirOriginalsRestart` with one node.
