# What a minority of the clocks may do

## The problem

Two nodes of five are a majority of a range, so 0.5.0 let them go on in a cut while nobody objected to their time. If both clocks ran fast together, they
stamped ahead by all that they gained: over a second within 20 s in `LeapingPairTest`. Three rules about gaps and objections had each closed one form of
this, and left the next.

## The rule

Most of a range must decide, even if it is a minority of the cluster. To two nodes alone, right clocks and clocks that are wrong together look the same. So their time **may go on where it is, but gains nothing**.
It [gives no other node a time and drops no record](bugs/largest-zone-takes-the-time-along.md), and these three limits close the other ways in which it could spread.

| It does not | Otherwise |
|---|---|
| Begin further from the latest stamp than the limit on jumps | Its stamps would [lock the true time out](bugs/two-early-wrong-clocks-stop-the-cluster.md) at the next start. |
| Outlast a believable objection, if it began with a start or a pause | Two machines that boot wrong would outvote their range's third. An objection is believable if it is within that limit too, or its node has watched its time pass. |
| Gain most of a range's votes by a move | [Repair](bugs/repair-hands-the-time-to-wrong-zone.md) would make it a majority. |

Two wrong clocks that nobody contradicts can still stamp their own ranges, by up to an hour at a start and by whatever they drift afterwards. The promises exclude that. Nodes that know of no stamp at all have no such bound.

## What 0.6.0 tried

| Option | Result |
|---|---|
| Keep going, and bound the drift by time | Nothing inside the pair measures the drift, so any bound is a guess |
| Require a set of clocks that must include a right one | The fault goes. But with five nodes in three zones, a node whose peers are mostly in a lost zone loses the time, though three of five nodes run (`AgreedTimeTest`) |
| **The same, and borrow clocks from the directory's sample** | The fault goes, and that node never lacks the time, checked every 100 ms for 20 s |

A borrowed clock counts only if it answers. A node that has lost a zone finds some, and a pair that is cut off finds none. The rule about objections is deleted.

## A wrong guess

The first version borrowed whenever any peer was silent. While 210 nodes form a cluster with 80 ms handshakes, many peers look silent, and the extra
handshakes kept it from forming within 120 s. Borrowing only while the peers that answer are no majority, it forms in 37 s.

## The price in 0.6.0

A range whose majority is cut off with a minority of the cluster now refuses, where it used to decide. Refusing is allowed, and a stamp in the wrong period is
not. For the same reason two waits that were listed as faults are right, and their tests now demand them: two nodes of four that restart at once
beside two lost ones, and two of four that restart beside a lost one and a wrong clock.

That price broke a promise, so release 0.7.0 [lets most of a range go on](bugs/largest-zone-takes-the-time-along.md) again.
