# A JVM's halt lost a stream between its release and its record

**Found by** a model that tested the clients on real processes.

**How it showed.** At an ordinary SIGTERM, 10 of 1,500 streams were neither billed nor logged. Each had ended just as the exit hook did, with a usage below its estimate.

**Cause.** Taking an estimate back needs a release and then a record, and the hook waited only for the scopes that had ended at its second round.

**Fix.** The hook waits for scopes that end meanwhile, for up to 2 s, until no bill is under way. From its last rounds on, a bill goes to the spool, or else to standard error, before its hold is released.

**Cost.** A drain without a spool logs a warning for each such stream, also if it is then billed. The halt can still fall between the two calls, and that bill is then only named.

**Tests.** `ExitUnderAStreamTest` and `jvm-exit-loses-a-stream-that-ends-as-it-halts.py`.
