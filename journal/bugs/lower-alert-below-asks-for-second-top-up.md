# A lower `alert_below` asked for a second top-up

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A customer with 20 left lowered `alert_below` from 100 to 50. A second `low_balance` came under a new id, and the manual's receiver paid again.

**Cause.** The amount was part of the id.

**Fix.** From format 9 a limit remembers the amount that its ids went by, and keeps it through every change and replacement. The id is thus the one that 0.8.0 gave, and the upgrade converts nothing.

**Cost.** 40 bytes of heap for a limit whose amount has changed.

**Tests.** `AlertsFromStateTest`, and `lowered-alert-below-asks-for-second-top-up.py` and `upgrade-sends-no-alert-again.py` in `testing/fixed-faults/`. [The design](../alerts-from-state.md) has the options.
