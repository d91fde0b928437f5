# A salvage without a split workspace's home dropped its credit and rollover

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A workspace's home was lost with no earlier backup, and another of its ranges survived. Despite whole logs, 5,000 of credit was gone, and an ended period got 500 of overage.
Random customers then showed more: rollover was lost, earlier periods got the last size, and take-backs made the restore refuse. About half of them were asked for "a backup from after the purge".

**Cause.** The restore began at the surviving holder's image. But only home has the grants, the rollover and the earlier sizes.

**Fix.** If the logs name the workspace, it gets the empty home with which it began. The code for a home that is behind its holders then does the rest. A switch of limits that the log has is no longer named as a doubt.

**Cost.** With logs that are not whole, the restore now names a period whose usage needs a grant or size that they lack.

**Test.** `SalvagedCustomersTest`. Before the fix, only 9 of its first 60 customers were restored without a doubt or a refusal, and 4 of those were wrong.
