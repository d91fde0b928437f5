# A joiner that was made an only voter believed its wrong clock

**Found by** the simulation, in seed 66143061 at `e03ec6ea`.

**How it showed.** A cluster grew from one node to three, and the third's clock was 41 minutes ahead. An operator moved a range's only replica to it within a second. It stamped decisions by that clock.

**Cause.** An only voter with fewer than two witnesses [goes by its own clock](../clocks.md#the-rule). This one had met only the first node, with which it had never agreed.

**Fix.** It does not if it has had no time yet, has a witness, and has been told of three members or more. It refuses until a peer agrees.

**Cost.** That range waits until the joiner meets a third node, or its clock is set.

**Not tried.** A restart of the joiner before the range has more voters. It may then count its votes before it is told of the members.

**Test.** `JoinersClockTest`. The seed passes on its build with the fix added. It was not shown on real processes.

**Since 0.6.0** [a single cluster neither grows nor moves a replica](../single-or-replicated.md), so this cannot be set up. `ClusterKindTest` shows the refusals.
