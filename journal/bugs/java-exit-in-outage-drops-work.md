# A JVM that exited in an outage neither billed nor logged work that ended meanwhile

**Found by** a model, a tester of the clients.

**How it showed.** Cluster down, SIGTERM, ten jobs that ended 4 s later. The JVM lived for 12 s: 8,500 units of work, none billed, no line in the log.

**Cause.** The exit's hook waited only for the bill that it had begun, here a release, which timed out and had no work to log. The record for the rest then began, the hook returned, and the JVM halted.

**Fix.** Once a bill has had no answer during the exit, its scope only logs: the rest at once, and each later `use` as it comes. Each line has a random key, because the bill
under way may still need the derived ones. If any scope came to that, the hook logs what all others owe before it returns.

**Rejected.** Logging what is owed at the end of every exit: a healthy drain nearly always has a bill under way, and would log errors for work that is billed.
One switch for the whole process: one scarce workspace would stop the billing of all others.

**Cost.** If the cluster returns during a long drain, that scope's further work is logged and not billed. A `use` or a scope's end that has not returned when the JVM halts is still neither.

**Test.** `ExitInOutageTest.workThatEndsDuringTheLastBillsIsLogged`.
