# Beside a far voter, a leader stamped a small leap of both its clocks

**Found by** a model, by reading [an earlier fix](new-leader-stamps-before-it-is-witnessed.md).

**How it showed.** With one node dead and one 600 ms away, the leader's clocks leapt 1.9 s. Charges were stamped 1,273 ms later than they were answered.

**Cause.** A leader that asks first has its entries stored with no witness. An answer shows that its time has reached the present, and hardly that it has not passed it:
the leap may come after the question. From inside, a leap of under 3 s is a pause.

**Fix.** A witness's reading lies in the past, whatever the link. So such a leader goes by its own clock, but by no more than 700 ms past the least reading in the last
quorum, which is what an offer is allowed. A call waits for a question that was sent after it arrived, so that bound is never before the call. All its work reads
the time in one place, `ProposalPipeline.nowMs`. The rule that a new leader stamps nothing is now the case of no reading yet.

**Not taken.** Followers could refuse an entry that is ahead, and take one that is behind. Nodes of 0.4.0 cannot, and five voters would need another round trip.

**Cost.** Where the way back from a voter takes over 550 ms, stamps lag the leader's clock by the excess, and a hold is that much shorter. They still lie between a call and its answer.
The time stands still between answers, so a leader that has a hold due, or waits on a timer, asks again.

**Tests.** `LeapingLeaderTest.besideAFarVoterNoStampIsAhead`, and `TimeWitnessTest.overSlowLinksALeaderThatLeapsMayStampOnlyWhatItsWitnessesHaveShown`.

**Wrong guess.** A first test leapt 2.8 s, and mostly passed without the fix: with the age of the last ballot that makes 3 s, and the node has no time at all.

**A lead that was ruled out.** A leap of 3 to 5 s with a heartbeat in flight looks like a slow answer, so by the code `MajorityClock` can confirm it until the next. Offers are refused then, and this bound holds.
The test has leaps of 3.5 and 4.2 s.
