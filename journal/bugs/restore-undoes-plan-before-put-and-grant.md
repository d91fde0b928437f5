# A restore undid a plan or an anchor that came before a PUT and a grant

**Found by** a model that tested the fixes for 0.7.0 on real processes. No release had the fault.

**How it showed.** A workspace got a new anchor or a hard plan, then a PUT that left fields out, and then a grant. The restore exited 0, but the limit had its old anchor, or was soft again.

**Cause.** The restore first orders a limit's changes without those of its workspace, so it took the gap in versions for the grant. The PUT then seemed to be made already, and kept the fields of the backup. So did a PUT that changed nothing.

**Fix.** A grant goes back behind the change whose version it would take. A PUT that changed nothing is filled from the limit that it met.

**Tests.** `RestorePlansTest.aPutAfterANewAnchorKeepsThatAnchorWhateverFollows`. Its four cases failed before the fix.
