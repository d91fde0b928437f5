# A subject's overage followed the wrong former sizes

**Found by** the comparison with the reference. A model found the second case while it wrote the test.

**How it showed.** A hard 1,300 for each user became a soft 0, a user ran up 700, and the limit was deleted and put as a hard 600. The user's overage was 0, and not 100.
The other way round, a soft 0 became a hard 1,300 and then a soft 0 again. The overage of 700 stayed, unless the user had been read in between.

**Cause.** Rows are not visited when a limit changes, so the limit remembers its former sizes (`Peak`). Each limit remembered only its own, though counters pass from one to the next. One that came back also dated its last size up to its return.

**Fix.** From format 7, a limit inherits its predecessor's sizes with its counters, and its own last size counts only until its deletion (`Peaks`).

**Cost.** Inherited sizes count towards the bound of 256 cuts.

**Tests.** `FormerSizesTest`.
