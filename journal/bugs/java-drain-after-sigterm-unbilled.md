# Java lost what streams counted while the app drained

**Found by** a model, the tester "clients".

**How it showed.** An app's shutdown hook drained for 10 s and then closed the client: 2,178 tokens counted, 599 billed, nothing logged.

**Cause.** The client's own hook committed after 2 s. The keeper then rested until its work ended, and a resting keeper was in no list that `close` or the exit read.
Python and TypeScript forgot work that was counted after `close` in the same way.

**Fix.** A keeper stays in one list for the whole process for as long as it has anything to bill, and `close` and the exit bill all of it (TypeScript's exit can only log).
The JVM halts unannounced when its last hook ends, so after the hook's own bills each `use` is billed before it returns.

**Rejected.** Billing every 2 s loses the last 2 s in silence. Keeping the hook alive while work goes on delays every exit that has no drain, and still needs a last instant.

**Cost.** During a drain, from 2 s after SIGTERM, each `use` takes a round trip and a key record, or a timeout in an outage. On the client's own thread it is sent at once but not awaited.

**Tests.** `test_a_process_that_is_stopped_during_the_work_settles_first`, a conformance scenario for all clients; TypeScript's `an exit names the work that was counted after closing`.
