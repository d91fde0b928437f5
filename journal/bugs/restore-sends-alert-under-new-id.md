# A restored cluster sent alerts under new ids

**Found by** a model that compared random workspaces before and after a restore. A `final` alert came under two ids.

**Cause.** The id hashed the instant at which the limit was first put, which a log has only roughly.

**Fix.** A limit that is first put under format 7 has ids from its name, kind and period. Older limits keep theirs. `AlertReplay` counts how often a threshold was armed again, and gives each period the list that stood at its end. Without that, periods that never had alerts got a `final` one.

**What remains.** Denials are in no log, so a threshold that follows a denial and a raise can still get another id. So can any alert of a limit that 0.6.0 made after its last backup.

**Cost.** None was found.

**Test.** `RestoredCustomersTest`.
