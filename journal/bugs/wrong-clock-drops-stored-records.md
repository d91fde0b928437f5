# A node that booted in an outage with a slow clock gave up its records

**Found by** a model that tested the gateways on real processes.

**How it showed.** The clock was two days behind. After a restart, all 100 records got `too_old`.

**Cause.** Until a run had learnt the cluster's time, it went by the machine's. That could also make an old stored record pass for young.

**Fix.** Each node notes the cluster's time in `follow-ups/time`, and dates nothing before that. A run that has learnt the time counts on by its monotonic clock, and only such a run sends stored calls. The script then billed all 100.

**Not chosen.** Leaving the date to the next run would let an old copy of the disk bill a forgotten key again.

**Cost.** Every node writes one small file every ten minutes. If a node was away for over a day, and its clock is as far behind, its records still count as old.

**Tests.** The two `aSlowClock` tests of `GateTest`.
