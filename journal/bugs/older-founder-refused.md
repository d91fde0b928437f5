# A founder of 0.4.0 is refused beside founders of 0.5.0

**Found by** a model. Another showed it on processes.

**How it shows.** Two nodes of 0.5.0 and one of 0.4.0 found a cluster. The old one is never ready, `status` says `degraded`, and all three logs say to upgrade it. In memory that happened in 12 of 18 foundings, and its upgrade let it in each time.

**Cause.** The format is the least among the members that the directory lists, and never falls. Founders are listed one at a time, so the first one sets it.

**A fix that did not help.** [Listing founders with their ranges](unlisted-founder-ready-too-soon.md) comes after the first report.

**Why it stays.** A founder knows only its own part of the plan. The plan would have to carry the least format into the directory's log, as a command that 0.4.0 can apply. Nothing is lost, and a rolling upgrade has all its members listed.

**Test.** `BootstrapTest.expectedToFailAFounderOfTheLastReleaseIsAdmittedBesideNewerOnes`.

**Closed in 0.6.0.** [A founding waits until all founders run one release](../founding.md), and says so. `BootstrapTest.aFoundingWaitsUntilAllFoundersRunOneRelease` shows it.
