# A denial changed the id of a later threshold alert

**Found by** `RestoredCustomersTest`, on seed 2087.

**How it showed.** A denial, a grant and more work gave a threshold alert, which the restored cluster sent again under another id.

**Cause.** One counter numbered the alerts of both thresholds and denials, and denials are in no log.

**Fix.** From format 7, denials have a counter of their own. The denials of an older limit go by the sum of both, so that none repeats an id of 0.6.0.

**Cost.** None was found.

**Tests.** `RestoredCustomersTest`, seed 2087.
