# Status was healthy before a node with lanes was ready

**Found by** the simulation, in seeds 5890, 7742 and 8084 with `--lanes 0.4`.

**How it showed.** `status` said `healthy` while a restarted node still answered that it was not ready.

**Cause.** Each lane reported its own readiness, but a node's first readiness waits for all its lanes at once. In seed 8084 one lane was ready and the other was not, yet no report said so.

**Fix.** No lane reports that it is ready until its node has been. A node now asks itself until then, since that moment used to be found only by a probe.

**A wrong guess.** The first fix covered only a lane that had fallen behind after becoming ready. That mended seed 5890 and neither of the others.

**Test.** `LanesTest.statusIsNotHealthyWhileANodeWaitsForALaneThatIsNotListedYet`.
