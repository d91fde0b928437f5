# Five leads about holds and keys

**Found by** models that read the code. Another tried them on the range's test rig, and none on real processes.

| Lead | Outcome |
|---|---|
| A claim with no verdict is `unknown`, and not `busy`. | That is right. The claim is in the log, home may still grant it, and P6 forbids `busy` then. `UnjudgedClaimTest` shows the hold appearing afterwards. |
| A key that got `busy` is a `mismatch` for another subject. | By the code it is, and the API says so of any key that comes again with another subject. Undoing the binding could let two ranges decide the key. |
| Two PUTs under one key replay if only a default is spelt out. | It is open. Another id would make a resend across the upgrade a `mismatch`, so the change's record would have to keep the omitted fields. That was not built. |
| A plan's replay shows defaults. | It is open. The record has no room for the plan's limits, and the earlier version of the plan is gone. No fix was built. |
| A soft limit's `held` wraps at 2^64. | It is open, and takes over 2,048 open holds of the largest amount. A capped sum would be wrong once they end, and a soft limit may not deny, so it needs a wider counter. That was not built. |

The open ones are expected to fail in `OmittedFieldsTest` and `ReportTest`.
