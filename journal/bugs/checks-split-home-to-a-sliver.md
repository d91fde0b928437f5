# Checks split their workspace's home again and again

- **Found by** a model, as a tester.
- **How it showed:** Over 20,000 checks a second on one workspace made more than 64 ranges, which never merge.
- **Cause:** Placement took every request for one that a cut would spread. Checks and reads all go to a workspace's first position, so the home stayed as hot after each cut.
- **Fix:** `RangeLoadMeter` samples positions too, and says how much of a workspace's load goes to its busiest one. `SplitPolicy` cuts for the rest alone. That covers one contended key as well. The workspace still gets a range of its own.
- **Cost:** None measured. Calls that are refused unread have no position, and are taken to be like those that got through.
- **Tests:** `PlacementTest.loadOnOnePositionGetsARangeOfItsOwnAndNoMore`, `RangeLoadMeterTest`.
