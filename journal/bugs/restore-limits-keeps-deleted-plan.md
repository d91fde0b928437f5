# `restore --limits` left a deleted limit live

**Found by** a model, the tester "operator", on real nodes.

**How it showed.** A deleted trial came back with 19,000 of overage, and denied the customer.

**Cause.** The rows became PUTs only.

**Fix.** A live limit that the file lacks, in a workspace that it names, is taken as deleted. That is always a guess, so it is named.

**Left.** A workspace with no row at all is left as the backup has it, since the file may hold only those that changed.

**Test.** `RestoreChangesTest.aLimitThatTheFinalLimitsLackIsNamedAndTakenAsDeleted`.
