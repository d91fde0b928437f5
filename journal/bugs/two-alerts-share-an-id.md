# Two events came under one id

**Found by** two models that tested 0.8.0 on real processes.

**How it showed.** A size that came back gave its `low_balance` the id of the earlier one. A workspace that was purged and returned in the same month repeated its first life's `threshold` and `first_denial`. Receivers drop such repeats.

**Cause.** The ids had the size but not the change, and had the life only for lifetime limits and for balances with no grant.

**Fix.** A low balance's id has the number of cuts so far. Workspaces that begin under format 9 have the day of their first limit in every id that another life could share. No id of a `final` alert changes.

**Cost.** A restore names a new workspace whose first PUT raced the instant at which those days begin. With a backup of 0.8.0 it needs a `format` line if an upgrade could have changed an id.

**Tests.** `AlertsFromStateTest`, and `low-balance-after-a-resize-repeats-an-old-id.py`, `low-balance-after-resize-has-old-id.py` and `returning-customers-threshold-repeats-an-old-id.py` in `testing/fixed-faults/`. [The design](../alerts-from-state.md) has the options.
