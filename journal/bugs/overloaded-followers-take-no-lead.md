# Among overloaded nodes, no lead was ever handed over

**Found by** `RefusedDemandTest`, whose bound of three leaders failed in 19 seeds of 20. A model traced it.

**How it showed.** Four nodes all refused a workspace's calls. After 10 s two of them led 16 slices, at a fullness of 16,300 each, and the other two led none, at 400.

**Cause.** An overloaded node refused every handover, however little it led, yet accepted a copy. So a slice could go only to the one node that had no replica of it.
The same rule applied in any replica set whose nodes were all three quarters busy.

**Fix.** An overloaded follower takes a lead if the giver is overloaded too, and it would still be emptier than the giver with its own requests counted twice, for those that it does not see.
All 20 seeds now reach four leaders in 3 s.

**Wrong guess.** That refusals were weighed too lightly.

**Cost.** None known. Its effect on a real overload was not measured.

**Test.** `RefusedDemandTest`, with its old bound, on four seeds.
