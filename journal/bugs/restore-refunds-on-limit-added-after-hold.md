# A restore counted a late report's refund on other limits

**Found by** a model that tested restores on real processes. It was a known issue.

**How it showed.** A limit was added between a hold and its late report. The refund counted on it after a restore, but not before.

**Cause.** The ledger refunded on the limits of the hold's time, which the log lacks.

**Fix.** From format 7 the ledger refunds each late report on the limits of its own time, and so does `LoggedRefunds`.

**Cost.** None was found.

**Tests.** `RestoredCustomersTest`, whose customers refund late reports.
