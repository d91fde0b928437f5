# After a step back, keys were dated too early and forgotten

**Found by** a model, the tester "time".

**How it showed.** Two clocks of three went back two days for 15 s in an idle cluster. Keys charged meanwhile were charged again twelve minutes later.

**Cause.** A step back of up to 180 days was followed after 5 s, and a starting node took any.

**Fix.** Steps back may add up to an hour, which is the margin by which records outlive the retention, and each [must
last](../clocks.md#steps-of-most-clocks). A starting node refuses a time over an hour before the latest stamp.

**Not taken.** Refusing only a time before the latest stamp: in an idle cluster that stamp is older still. That gap remains for a cluster that is idle
for hours and then starts, as a whole, with most clocks behind by less than that. No node has anything to tell it by.

**Cost.** A cluster that ran over an hour ahead needs a restart once its clocks are set, and a raised `max-clock-jump-hours` if it decided anything
then.

**Test.** `AgreedTimeTest`: `aBriefStepOfMostClocksChangesNothingEvenForANodeThatRestarts`, `stepsBackAreFollowedOnlyUntilTheyAddUpToTheLimit` and
`aStartWithClocksFarBehindTheLastDecisionWaitsUntilTheyAreSet`.

**Checked** by a model that did not write this. The gap is not shown to be beyond a fix: an idle node could store the agreed time now and then, which would leave only the time for which all were down. Most clocks must be wrong, so it lies outside the promises.

**The gap lost keys, and is closed by [ageing records in running time](../running-age.md).** In `StartInThePastTest` a key was gone 15 minutes after the clocks were set and the nodes restarted.
With one wrong clock it is kept. These fixes were compared by reasoning, and none of them was built:

| Fix | Against |
|---|---|
| Store the agreed time now and then | The same loss remains for a cluster that was down, not idle. A false time that an idle cluster followed would bar its start with right clocks. And it is new stored state |
| Refuse a start while any clock is hours ahead of the rest | One wrong clock would stop a cluster after a power cut |
| Refuse a key whose `first_sent_at` is hours ahead | Plain HTTP calls have none, and a caller with a wrong clock would be refused by a sound cluster |
