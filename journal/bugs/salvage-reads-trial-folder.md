# A salvage took a trial's folder over the real one

**Found by** a model, a tester of disks.

**How it showed.** One node was lost, and the other two waited for a choice between their folders. `backup --salvage` exited 0. After the restore 21 and 24 of 24 confirmed keys were gone, and as many of the trial's counted.

**Cause.** A salvage picks the longest log, and did not know that the logs were of two histories.

**Fix.** A node's inventory names its rivals. A salvage fails while two rivals that have the range both answer, and names them. The operator stops one.

**Not taken.** Refusing to read any replica that has a rival. The real one keeps its rival after that has stopped.

**Cost.** None in other salvages.

**Test.** `SalvageSourcesTest.aSalvageDoesNotChooseBetweenATrialsFolderAndARealOne`. On real processes the salvage now refuses.
