# Users' alerts ran every node out of memory

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A job billed 60,000 users once each, which took them over 32 thresholds. Two of three nodes of 256 MB died, and died again as they replayed their logs.

**Cause.** Apply added alerts with no bound. Only the leader's sweeper kept to 8 MiB, at 512 alerts a tick, and it rested while the log was congested.

**Fix.** `PartyAlerts.add` keeps to the bound itself. No outcome depends on which alerts are stored, so that holds for entries and images of every format. From format 9 an alert's bytes are charged to the entry's allowance. Where memory is short, the sweeper drops the excess, 8,192 at a time. A workspace's own unsent alerts are dropped for memory even if they were never tried, since a receiver that hangs tries only 64 in 10 s.

**Cost.** A burst that outruns the webhook by more than the bound loses alerts, which `tallyhall_webhooks_dropped_total` counts.

**Tests.** `AlertFloodsTest`, and `testing/fixed-faults/users-alerts-exhaust-the-heap-of-every-node.py`. [The design](../reserved-memory.md) has the options.
