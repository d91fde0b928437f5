# A restore forgot the keys of two kinds of change

**Found by** the simulation, on seeds 5905 and 7117 at 6a9e7859, and by reading the code.

**How it showed.** After a salvage, a logged grant of some hours before could be granted again. After any restore, a resent change of a workspace that had changed nothing could undo a later one.

**Cause.** Neither needed making again, so neither got a record of its key.

**Fix.** Both get one unless the backup has it.

**Cost.** None was found.

**Tests.** `RestoreLossTest.anOldGrantWhoseKeyWasLostStillReplaysByItsLine` and `RestorePlansTest.aResendOfAChangeThatChangedNothingUndoesNoLaterOne`.
