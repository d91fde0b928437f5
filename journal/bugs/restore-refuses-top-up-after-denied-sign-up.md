# A top-up after a denied sign-up stopped a restore

It has the finder, cause, fix and tests of [a gap in versions that looked like the default plan](restore-still-invents-default-plan.md).
