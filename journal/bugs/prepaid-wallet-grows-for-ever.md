# A prepaid customer's wallet grew with each top-up

**Found by** models that read the code and grew one workspace on real nodes of 0.7.0.

**How it showed.** Grants ended in `busy` for good, or in `invalid` after 10,000 plain ones. Long before that, each call visited every grant: a read waited about 20 s behind 30,000 expiries beside 4,000 grants.

**Cause.** A lifetime limit kept each spent grant, since a raise gives it back, and the wallet had only lists.

**Fix and cost.** See [the indexed wallet](../indexed-wallet.md).

**Tests.** In `BoundedEntriesTest`: `aLifetimeLimitIsToppedUpForEverAndARaiseStillGivesAllBack`, `aPrepaidCustomersCallsCostAboutTheSameAtTenTimesTheTopUps`, and the two that were expected to fail. On real nodes, `read-waits-for-paced-expiries.py`.
