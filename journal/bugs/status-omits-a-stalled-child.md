# `status` left out the new ranges of a split while they waited

**Found by** the simulation's check of `status`, in seeds 66110303 and 66111151 at 9ea20e6a.

**How it showed.** A node died just after a split. `status` counted 24 of 26 ranges (16 of 17 in the other seed), left the rest out of `unavailable_ranges`, and did not say `partial`.

**Cause.** A child is listed once a leader serves it, and a replica without a leader reports its own descriptor. These children had a new leader that could commit nothing until a voter had its snapshot, so neither held.
The leader did report them as stalled, but `HealthCheck` looked only at ranges with a descriptor.

**Fix.** Every stalled range counts, listed or not. A stalled leader's word also comes before the guess that a range has lost its leader, which advised starting a node while the range only waited for a copy.

**Test.** `DiagnosisTest.aStalledChildOfASplitIsCountedThoughNobodyHasListedIt`. Both seeds pass with the fix. It was not shown on real processes.
