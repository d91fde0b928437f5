# Honest folders are taken for a trial's (open)

**Found by** the simulation: 2 of 3,000 seeds from 66,110,000, at 9ea20e6a. A model traced them. Neither loses or miscounts a charge, and neither has been shown on real processes.

| Seeds | What happens | Cause |
|---|---|---|
| 66111066 | Honest ranges wait for "a choice between the folders" | A node on a copy that remembered no peer stamped a commit before any had answered, so a later copy seemed to have bypassed that run |
| 66112860 | The same | A damaged node lost its list of runs, and was excused only what one peer remembered. Another returned with 2 s more of that run. An old copy in place of the damage looks just like a trial of two |

Both came with [the fix for trials of two](trial-of-two-passes.md).

**Left to try.** Stamp nothing before a peer has answered, and excuse a disk that has no list of runs the whole of the run that it lost. Both loosen a guard against lost charges, so they need an attempt to break them.

**Test.** `OpenSeedsTest`, which is expected to fail.
