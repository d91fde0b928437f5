# A refused slice stopped a node's balancing, and a slow server kept its part

**Found by** a model, in `BusyFleet`, with a workspace spread over ten or eleven of twelve nearly full servers.

**How it showed.** A server that slowed down kept its slices. Once it could leave them, a node's backlog grew to 10 s beside a follower that was half empty.

**Cause.** Only a quick machine with less than an equal part could take such a slice, and there was none. And a node that has shed slices refuses others for 30 s. Its peers still offered it one in every tick, just before balancing, which waits while any offer is open.

**Fix.** The two rules for leaving a dear machine are now one. A taker may be any machine that is not dear and is 30% cheaper, and may round its part up to whole slices, if enough fit servers remain for the operator's number. If too few remain, a dear one takes slices again. A node that has refused three slices in a row is asked once a second.

| Eight modelled runs of 45 s | The slow server ends with no slice | Seconds over 200 ms | The sum of each second's p99, s |
|---|--:|--:|--:|
| Before | 2 | 7 to 45 | 8 to 255 |
| The one rule alone, in six of those runs | 4 | 6 to 45 | 7 to 186 |
| **Both** | 8 | 10 to 19 | 9 to 24 |

At twice the load on 24 modelled servers, the worst second went from 166, 223, 264 and 187 ms to 148, 203, 176 and 161, with the changes to prices too. The second seed had nine seconds over 200 ms in place of one. Neither case has run on real processes.

**Cost.** A dear member of a crew that was cut automatically now waits 2 s before it leaves, like any other.

**Tests.** `FullFleetTest.aTakerThatTurnsSlowLosesItsSlice`, `theOverloadThatSuchATakerLeavesEnds` and `evenWithOneThatHasGivenUpItsSlices`.
