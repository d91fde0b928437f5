# After a long outage, a holder forgot periods that home had yet to count

**Found by** the model that wrote [the fix for final alerts](outage-skips-final-alert.md), while tracing [a crash](long-pause-stops-node-in-census.md). In the test rig, three final alerts of a split workspace said 0 where work had been done. With rollover, no alert came at all.

**Cause.** A holder kept its newest 42 periods, and any from the last 25 hours. After a longer outage, alerts and wallets both open 41 periods at once. That pushed out the earlier ones before a census had read them. Both causes were new in format 7, and the first tests had only one period from before the outage.

**Fix.** A holder of a workspace with wallets, or of a limit with alerts, keeps its newest 82 periods and the 25 hours before them.

**Rejected.** Home could have counted the old periods before naming the new ones. But an old period's alert may wait for a wallet, which in turn waits for the new periods' counts.

**Cost.** Such a holder keeps up to 82 more packed periods of each limit.

**Tests.** `periodsFromBeforeALongOutageAreToldWithTheirWork` and `theyAreAlsoIfTheLimitRollsOver`, in `FinalAlertsTest`.
