# A limit that came back had final rows with no alert

**Found by** a model that tested 0.8.0 on real processes. The comparison with the reference found the two cases in outages.

**How it showed.** A limit was deleted in an empty period and put again later. The invoice then had a final row for that period, and no `final` had come. If a waiting change brought a limit back or deleted it during an outage, the outage's other periods had none either.

**Cause.** An empty row is hidden while its limit is deleted, so its watch was dropped. And the chain of watches through an outage began only at a live limit's watch that no look had yet found over.

**Fix.** The PUT that brings a limit back watches the period of its deletion again, and tells it if it is empty. A late PUT starts the chain again, and the chain runs up to a late deletion.

**Cost.** Such an alert comes when the row appears, which can be many periods late.

**Tests.** `AlertsFromStateTest`, `AlertsAgainstReferenceTest`, and `testing/fixed-faults/no-final-alert-for-a-period-in-which-its-limit-was-deleted.py`. [The design](../alerts-from-state.md) has the options.
