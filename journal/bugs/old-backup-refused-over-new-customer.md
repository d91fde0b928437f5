# A new customer stopped the restore of a 0.6.0 backup

It has the finder, cause, fix and tests of [a gap in versions that looked like the default plan](restore-still-invents-default-plan.md).
