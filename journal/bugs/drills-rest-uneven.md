# A cluster came to rest uneven, and a hot workspace went back to two leaders

**Found by** a model that ran the drills `grow.json` and `hot.json` on an empty machine.

**How it showed.** A node led up to 40% more than the mean for good, or stored 30% less. A workspace that turned hot could have only two leaders for seconds.

**Cause.** Small differences of price widened the tolerated gaps to 60% of the mean. Two thirds of one workspace on one node were each too heavy to move. And balancing handed a third to a node that led another.

**Fix.** [Prices and drills](../prices-and-drills.md) has the five rules, with the options that lost.

**Cost.** A workspace of under 20,000 requests a second may now get a few more ranges than three.

**Tests.** `RoomyFleetTest.soDoTheyAmongLikeMachinesThatTellUnlikePrices`, `slicesThatAreTooHeavyToMoveAreCut` and `aLightLoadIsEvenWhateverThePrices`.
