# Status called ranges unavailable while nodes joined

**Found by** a model that ran 1,000 machines on an early build, with three other stalls. Another model tried them again on 300 simulated nodes: 100 founders under load, and 200 that joined at once.

| Then | Now, simulated |
|---|---|
| A split at 1,500 requests a second took 20 s | 0.9 s for 32 ways |
| Balancing never rested | Of 472 groups, 385, 256, 14 and 4 changed in the first four spans of 10 s, and then none or one in each |
| The list of nodes timed out | 90 ms |
| Ranges went unavailable while nodes joined | None of 200 workspaces lacked a leader in two looks in a row, 500 ms apart. But `status` counted up to four ranges as unavailable |

The simulated nodes have no cost in CPU, so this does not show what a full machine does. `/metrics` is not simulated.

**Cause.** A node that gains peers lacks the agreed time for one round trip, 10 ms here, and a new replica waits a few more. A report that was made just then stood until the next, seconds later.

**Fix.** A node holds a report back for one tick when trouble has just begun, and reports at once when the trouble that it told of is over.

**Fixes that were not enough.** Holding back alone: a joiner's first report is from before it has the time. Correcting only the time: stale waits of two new voters then looked like an election.

**Cost.** Trouble is reported up to 250 ms later, and a report of trouble is followed by one more. A false count can still stand for that one tick.

**Test.** `GrowthReportTest`.
