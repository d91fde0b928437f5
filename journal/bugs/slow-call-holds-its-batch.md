# One slow call gave its whole batch the long timeout

**Found by** a model, as a lead in Python. TypeScript had it too.

**How it showed.** In a unit test: a new call that shared a request with one that had timed out twice waited 6.75 s on a silent node, and not 2.25 s. With 20 s it would never try another node.

**Cause.** A batch took the longest time of its calls.

**Fix.** Calls that have timed out twice have a window of their own.

**Not taken.** The shortest time of its calls: in a busy client a call beside a far leader would never get longer. Sending them alone: only 4 of a workspace could be under way.

**Cost.** Up to 32 more connections while calls time out.

**Test.** "A call that gets longer takes no other along", in both clients.
