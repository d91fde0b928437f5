# A node's threads did not follow a cpuset that grew

**Found by** a model that read `DecisionCore`.

**How it showed.** A node that had once given its decision thread a core, and had since given that up, kept its threads on the cores that its old and new cpusets share.

**Cause.** Linux remembers the cores that a thread has chosen. The node looked at its old threads only when it took or gave up a core.

**Fix.** It also looks at them when the process has been given other cores.

**Cost.** None.

**Test.** `DecisionCoreTest.itsThreadsFollowACpusetThatGrows`, which sets the threads' cores as the kernel would. No real cpuset was changed.
