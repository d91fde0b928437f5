# Four faults that new seeds show (open)

**Found by** the simulation: 5 of 3,000 seeds from 66,110,000, at 9ea20e6a. Models traced them. None loses or miscounts a charge, and none has been shown on real processes.

| Seeds | What happens | Cause |
|---|---|---|
| 66110303, 66111151 | `status` leaves out the ranges of a split, without `partial` | A node dies before the directory lists them. Their leader cannot commit yet, so it does not publish them, and `HealthCheck` ignores stalled ranges that are not listed |
| 66112850 | In an outage, a node with an empty disk says `healthy`, with 0 ranges | Its survey judges only ranges whose voters it has all asked, and all name its former identity |
| 66111066 | Honest ranges wait for "a choice between the folders" | A node on a copy that remembered no peer stamped a commit before any had answered, so a later copy seemed to have bypassed that run |
| 66112860 | The same | A damaged node lost its list of runs, and was excused only what one peer remembered. Another returned with 2 s more of that run. An old copy in place of the damage looks just like a trial of two |

The last two came with [the fix for trials of two](trial-of-two-passes.md).

**Test.** `OpenSeedsTest`, which is expected to fail.
