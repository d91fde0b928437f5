# A repair starved the nodes that it copied from

**Found by** a model, on [129 full machines of one core](../last-visits-of-0.8.md).

**How it showed.** After seven machines were lost, 18 ranges lost their leader during the repair, and calls stayed undecided.

**Cause.** Each leader made four copies at a time, whatever its load, and a dead node's ranges have their other replicas on few machines.

**Fix.** A leader makes one at a time while it is overloaded, or it or a peer loses a tenth of its time. A copy that has taken 5 s holds up no other. Drains are not slowed.

**Measured.** Six nodes lost two, and two spare ones took 25 replicas, with TLS and dear packets. A trial build had balancing off, and a first form of the rule. The runs were in turn.

| The four sources had | Worst second of the repair, ms: before; after | From the first copy to the last, s: before; after |
|---|---|---|
| One core | 393 and 1,384; 424 and 371 | 5.9 and 7.4; 8.1 and 8.2 |
| Two cores | 129 and 71; 144 and 100 | 5.7 and 3.8; 8.9 and 7.0 |

So it helped in one pair of four. No run lost a call, so these do not show that the lost leaders are cured. The 129 machines have not run again.

**Cost.** On such nodes a repair of small ranges takes up to twice as long.

**Test.** `RepairTest.aNodeThatIsShortOfTimeMakesOneCopyAtATime`.
