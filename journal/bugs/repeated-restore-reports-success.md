# A repeated restore said "restored" and changed nothing

**Found by** a model, the tester "operator", on real nodes.

**How it showed.** The same restore was run again to undo a mistake. It printed its usual result, and the mistake stayed.

**Cause.** The command dropped the ranges' word that this restore had finished.

**Fix.** It prints that nothing was changed, and sets `finished_before` in `--json`. It still exits 0, since a script whose first run lost its last answer repeats it.

**Test.** `RestoreTargetTest.aRestoreThatHadFinishedSaysThatItChangedNothing`.
