# What was true between two looks was never told

**Found by** a model by reading, and shown by another on real processes. The comparison with the reference found more ways.

**How it showed.** In an outage, credit expired and took the work to 100%, and an old hold then handed credit back: no `threshold` came. A split workspace that ran low in its period's last second sent no `low_balance`. Nor did one whose dip a waiting change followed, or a whole one whose hold expired in an outage.

**Cause.** A look saw only the present, and judged the balance only of a period that still ran.

**Fix.** `PastLooks` judge the one period as of each wallet event, overdue hold and waiting change. A split workspace without a wallet keeps the armed alert's id and amount, and judges it by the two censuses after the period's end. Any PUT of such a workspace's limit with alerts now tries a census first.

**Cost.** Such a PUT takes one more census, and waits for it to fail if a range is away. A split workspace's late `low_balance` may count holds that ended just after the period.

**Tests.** `AlertsFromStateTest`, `AlertsAgainstReferenceTest`, and `threshold-is-lost-in-an-outage.py` and `split-workspace-misses-a-low-balance-before-its-period-ends.py` in `testing/fixed-faults/`. [The design](../alerts-from-state.md) has the options.
