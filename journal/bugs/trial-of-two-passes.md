# A folder from a trial of two nodes of three is taken for the newest disk

**Open.** No fix has been tried.

**Found by** a model, a tester of the fixes. The folder's real node had never run again, and it restarted together with the other two. In two runs 13 and 11 of 24 charges were gone, and as many keys of the trial counted.

**Cause,** from reading. `ForkWatch.condemn` wants a majority to outrank the disk. The node that was not in the trial does not, so the one accuser is dropped.

**To try.** A fork that has been shown and that nobody can win should stay a wait. Or the third node breaks the tie, since it remembers the accuser's real runs.

**Test.** The case `trial-of-two-passes`, which is expected to fail.
