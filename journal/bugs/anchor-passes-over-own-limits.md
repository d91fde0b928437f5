# A new anchor did not move limits that no plan gave

**Found by** a model, as a tester of 0.6.0.

**How it showed.** The anchor on the 5th was acknowledged, and the month still ended on the 1st.

**Cause.** `Transition.edit` moved only the last plan's limits.

**Fix.** A new anchor or zone moves every live limit. Sending the same one again moves none.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.eachAnchorMovesEveryLimitByItsOwnOffset`.
