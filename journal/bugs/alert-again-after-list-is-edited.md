# Editing `alert_at` sent a threshold again

**Found by** a model, as a tester of 0.6.0.

**How it showed.** At 90%, the list went from 80 and 100 to 100 and back. The alert for 80 came under two ids.

**Cause.** What had been told fell to the highest entry that the new list reached.

**Fix.** It now falls only to the percentage that the work reaches.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.aThresholdThatLeavesTheListAndReturnsIsNotToldAgain`.
