# A due change and the holds behind it waited for each other

**Found by** a model that upgraded real nodes while changes of plan came due. 15 of 32 split workspaces stopped deciding, and a restart did not help.

**Cause.** A subject's hold that ends after a waiting change waits for that change at its holder, where home cannot see it. Home took every overdue hold that it had not put off for one that was about to end. That made four cycles.

| The change waited for | Which waited for | Seed |
|---|---|---|
| Credit of format 6 to move, or a cut to settle | All overdue holds, the later ones too | 539 |
| The same, beside an earlier hold that waited for that credit | Home to have put off every holder's oldest hold, the later ones too | 638 |
| The holds up to the instant to which format 6 had moved credit | The change, since their holders knew only its original instant | 7 |
| Credit of format 6 to move | Holds, which waited for the change's announcement, which came after that move | 17 |

The first guess, from reading, named only the first. Fixing just that one would have left most of the stalls in the random test.

**Fix.** There is one order. Home announces the change first, and that waits for nothing. The announcement has the change's instant, so all ranges agree on it. Whatever the change may wait for then waits only for holds that end by that instant (`CensusTaker.holdsEndedByMs`), and only later holds wait for the change.

**Cost.** A limit set can take about ten bytes more until the change is made.

**Test.** `CircularWaitsTest` lets holds, cuts, credit and changes race with outages and the upgrade. 33 of 3,000 seeds stalled before. The seeds above fail if their own rule is taken out. On real processes, see `change-due-at-upgrade-stops-workspace` in `testing/fixed-faults`.

## A fifth cycle

Seed 1012 of `WalletRacesTest` stalled for good after that fix. Credit of format 6 moves once home has put off each holder's oldest hold, which only its leader remembers. Home had no note of one waiting commit. Its holder would have claimed again after a while, but it had one timer for all its requests, and each later hold that home put off set that timer back.
Each request now has its own timer (`ClaimRequests.tick`), and the test always runs that seed.
