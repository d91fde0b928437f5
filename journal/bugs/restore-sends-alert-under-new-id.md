# A restored cluster sent alerts under new ids

**Found by** a model that compared random workspaces before and after a restore. A `final` alert came under two ids.

**Cause.** The id hashed the instant at which the limit was first put, which a log has only roughly.

**Fix.** A limit that is first put under format 7 has ids from its name, kind and period. Older limits keep theirs. `AlertReplay` counts how often a threshold was armed again, and gives each period the list that stood at its end. Without that, periods that never had alerts got a `final` one.

**Later.** A threshold [after a denial](restore-repeats-threshold-after-denial.md) now keeps its id. A limit that 0.6.0 made after its last backup [cannot](restore-lacks-what-no-log-has.md).

**Cost.** None was found.

**Test.** `RestoredCustomersTest`.
