# One workspace's deleted limits stopped a majority

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A split workspace had about 7,000 limits with long names, nearly all deleted. At its next change two of three nodes ended with "a command of 1246998 bytes is too long", and again after each restart.

**Cause.** A holder logs home's whole limit set in one entry, and an entry could have 1 MiB. The bound on limits counted them, not their bytes. Home repeats its notice, so it stopped each new leader.

**Fix.** An entry may have 8 MiB. Only the proposer ever checked the length, so this needs no new format, and a cluster that was stopped in this way starts again. From format 7, `LimitBounds` refuses a new or returning limit once the set takes 4 MiB; resizes and deletions still work. A holder never proposes a set that would not fit.

**Not chosen.** Adopting in pieces needs a half-adopted set in images, splits and merges. A bound at each PUT alone would leave a workspace that is already too large unable to change.

**Cost.** Each change of such a workspace logs megabytes in each of its ranges.

**Tests.** `ManyChangesTest` and `LargeStateTest.theLongestCommandCommitsAndSurvivesAPowerCut`. The range tests' log now checks each entry's length.
