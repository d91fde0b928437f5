# A close left an estimate standing above the model's usage

**Found by** models that tested the clients' fixes on real processes, and by reading.

**How it showed.** A client was closed under a stream with an estimate of 1,000 input tokens, and the usage then said 800. If the hold had expired in an outage, or a spool function had got the estimate, 1,000 were billed.
By reading, a usage after Python's exit hook or after a scope was abandoned put cached tokens on top of the estimated prompt. And a JVM could halt before it had deleted a spool's file with estimates.

**Cause.** A close sent estimates to places that cannot always give them back.

**Fix.** A close sends none, and [the process's exit bills them](../model-of-a-scope.md#what-a-close-does-with-estimates). An exiting JVM gives a spool function none. It rewrites a folder's file before the call that counts a usage returns, and every 0.7 s, so that no other process takes the file for abandoned.
The first form of this fix lost the estimates at an ordinary stop of uvicorn, which raises SIGTERM again after the close. A model that tested it found that. A signal that a process sends itself, and will die of, now counts as an exit.
Once a prompt's estimate is billed, only the tokens beyond it can count as cached.

**Cost.** A process that is killed after its close loses those estimates, as it would before it. `process.exit()` waits up to 5 s if a close has left any. They are only logged if that client has its own `fetch`, or if an unchecked stream's spool is a function that an exit cannot await, or in Java any function.

**Tests.** "A stream that outlasts its client" in `prices.csv`, each client's tests of spools, exits and a late usage, `expired-hold-keeps-a-reported-estimate.py`, `exit-after-a-close-bills-the-estimate.py`, `uvicorn-shutdown-loses-a-closed-clients-estimates.py` and `queue-keeps-a-closed-streams-estimate.py`.
