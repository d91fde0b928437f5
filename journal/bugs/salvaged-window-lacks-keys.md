# A salvaged window lacked its keys, and nothing said so

**Found by** the simulation, in seed 201429 of `eaeaf9e4` with `--lanes 0.4`.

**How it showed.** A salvage took a split workspace's home from the earlier backup, and its other range from a survivor. The restored keys had 92 units of work within a sliding limit's window, but the window was empty. The command named nothing as unsure.

**Cause.** Each range's counters match its own keys, however old its image is, so such a workspace counted as right. A shared window is the exception, since only home has it.

**Fix.** If a salvaged home's image is older than a holder's, the restore names the workspace's shared sliding limits in `unsure_usage`. Lines of `--work` already fill such a window.
Without lines it stays too low until that work would have left it. Filling it from the keys was not tried, because a restore plans every limit before it reads any key.

**Cost.** A salvage may name a window that is right. Other restores are unchanged.

**Test.** `RestoreMixedAgesTest.aSalvageNamesAWindowWhoseHomeIsOlderThanAHoldersKeys`. It has not been run on real processes.
