# One lane had no time after a restart, while the node's other lanes had

**Found by** the simulation, in seed 910002607 of 0.6.0. A model traced it.

**How it showed.** A node whose clock was two days off restarted beside a dead one. Two of its lanes found the time. The third never did, so its ranges elected leaders for ever.

**Cause.** Peers [tell a node how wrong its clock was](wrong-clock-restart-beside-dead-node.md). They remembered that for the one lane that they happened to ask, and told the other lanes nothing.

**Fix.** Votes and errors are kept under the node's address, which all its lanes share.

**Not chosen.** Sharing the time between a node's threads. Each lane still needs its own peers' word, and they can now give it.

**Cost.** None.

**Test.** `LanesTest.everyLaneIsToldHowWrongItsClockWasBeforeARestartBesideADeadNode`, in the simulation.
