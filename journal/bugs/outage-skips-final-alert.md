# A period within an outage got no final alert

**Found by** a model that tested 0.6.0 on real processes. The invoice had a row that no alert named. The manual and the simulation's audit both excused it.

**Cause.** Home began to watch a period only while it was current.

**Fix.** From cluster format 7, each watch is handed on to the next period (`WatchChain`). A period is not told as final until its successor is stored, and the leader opens the missing ones as far back as usage can be read. So no cursor is stored, and no period is watched twice. A limit that a waiting change puts is watched from that change's instant. Home keeps an ended period until it has been told.

**Rejected.** A watch for a period that is not stored would have needed a check in everything that reads watches.

**Cost.** After a long outage, each limit with alerts sends up to 40 more at once.

**Tests.** `FinalAlertsTest`. The simulation's `AlertCustomer` no longer excuses an outage, and also audits the latest 20 periods.
