# No alert warned that sign-ups would be refused

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** First charges on the default plan got `busy` while `TallyhallStateFilling` was inactive.

**Cause.** The alert began at 70% of the heap's budget, but the default plan stops enrolling at half.

**Fix.** The alert begins at 40%.

**Cost.** A cluster with no default plan gets its ticket sooner than it needs to.

**Tests.** A case in `deploy/alerts.test.yml`.
