# An empty period's final alert depended on a later deletion

**Found by** `RestoredCustomersTest`, on seeds 3068 and 3070.

**How it showed.** The restored cluster sent a `final` alert that the old one never had.

**Cause.** A deleted limit hides its empty rows. If a hold kept an empty period open until after the deletion, the old cluster dropped its alert, although the row came back with the limit. The restore guessed an earlier end for that hold.

**Fix.** From format 7, a period is told as final if its limit stood at its end.

**A fix that failed.** We first dropped such alerts in the restore. That missed limits which were put again, and left the old cluster's row without its alert.

**Cost.** None was found.

**Tests.** `RestoredCustomersTest`, seeds 3068 and 3070.
