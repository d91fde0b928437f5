# A restore let an older PUT win

**Found by** a model, the tester "operator", on real nodes.

**How it showed.** A PUT was resent after a later one, and logged when its answer came. The restored limit was 500 in place of 50,000.

**Cause.** `version` said only whether the backup had a line. Times gave the order.

**Fix.** Versions give the order, also of grants between them, and a gap in them is named. See [restore.md](../restore.md#exact-or-named).

**Test.** `RestoreChangesTest.versionsOrderChangesWhoseAnswersCameOutOfOrder` and `aGapInTheVersionsIsNamed`.
