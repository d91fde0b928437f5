# A user's overage depended on whether it had been read

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** Two users each did 1,000 on a soft limit of 100. It was raised to 1,000, one user was read, and it was cut nine times. The other had overage again.

**Cause.** A row repays its overage when it is next visited, from the sizes that the limit has had meanwhile. The limit kept only eight of those peaks.

**Fix.** From format 7 no peak that a row may need is dropped. `LimitBounds` refuses a PUT that would make the 257th. A cut by a plan is not yet refused, but its peak is kept.

**Cost.** Each peak counts as 64 bytes of the heap.

**Tests.** `ManyChangesTest.overageThatARaiseRepaidStaysRepaidUntilCutsAreRefused`, and `format6StillForgetsTheOldestOfNineCuts` for old entries.
