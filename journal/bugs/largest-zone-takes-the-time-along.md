# A range with its majority had no time once most nodes were gone

**Found by** a model that tested recovery on real processes.

**How it showed.** Five nodes ran in zones of three, one and one, and the first zone died. Every range kept two replicas and all clocks were right, yet nothing was decided. `remove` said that the dead nodes were running.

**Cause.** Release 0.6.0 [demanded most of a node's peers](../minority-of-clocks.md) for a time. That guarded against two of a range's three clocks running fast together, which the promises exclude, and broke the promise that a range's majority decides.
Leaders without a time also passed the directory round, and each new leader of it presumed that all nodes were up.

**Fix.** A node also keeps its time if most of one of its ranges have the same. `Membership.areWitnesses` says who is enough, so a repair does not lower the number. Four limits keep such a time from doing harm elsewhere:

| Limit | Without it |
|---|---|
| It only confirms a time that the node has by itself. | Two wrong nodes would convert their range's third, and the three would then be a majority of five. |
| It yields to a majority of the peers, or to most of another range on as many machines. | The pair would stay wrong after a cut had ended. |
| It drops no record. | Two fast clocks would forget keys early. |
| If all those nodes have started or paused together, it counts only after 15 s, and never after a pause beyond the limit on jumps. | Two machines that boot first, or leap in a short cut, would stamp before anyone could object. |

**Cost.** Two of a range's three clocks that run fast together in a cut stamp that range ahead again, as in 0.5.0. So do two that leap together, if the cut lasts 15 s more. To the pair, both runs are the same as a plain cut, so no rule can refuse in one and decide in the other.

The directory was [mended later](directory-passed-round-without-time.md), and [three more limits](../minority-of-clocks.md#the-rule) were added.

**Tests.** `AgreedTimeTest`: `withoutTheLargestZoneTheRestHaveTheTimeThroughPausesAndRestartsButDropNoRecords` and `theHalfThatIsLeftFindsTheTimeAfterRestartingAtOnce`.
`MajorityClockTest` has one for each limit.
