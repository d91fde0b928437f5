# A workspace whose every call was refused was never split

**Found by** a model, the tester "seed", which ran a test that had been deleted.

**How it showed.** `RefusedDemandTest` was deleted in 595f1edd with the behaviour that it checked. Run again, it found the workspace still in one range.

**Cause.** A range's rate counted only the calls that reached it. A node that refused them all saw an idle range.

**Fix.** One refusal in 251 tells the decision thread its workspace. A range's rate is the greater of the calls that reached it and a quarter of those refused.

**Not taken.** Adding refusals to the rate, as before 595f1edd: callers resend, so every overloaded node gave ranges away in a hurry ([placement](../placement.md)).
A tenth in place of a quarter was tried, and the test failed.

**Cost.** A task on the decision thread for every 251 refusals. Placement changes only where over four calls in five are refused. Its effect on a real overload was not measured.

**Test.** `RefusedDemandTest`, with its old workload.

Its ranges then reached only two leaders, which had [another cause](overloaded-followers-take-no-lead.md).
