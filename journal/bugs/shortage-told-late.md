# A full follower took more index memory than its bound

**Found by** CI: `FullNodeTest.withAFullMajorityOnlyNewKeysAreRefused` saw 8,064 bytes of 8,000, once other changes had shifted its timing.

**Cause.** A leader heard of a shortage only with the next heartbeat, up to a second later. A majority that is full must still store the keys that it took meanwhile, and a file's index cannot be folded.

**Fix.** A node tells its peers within 250 ms when its shortage changes. Keys that are under way can still pass a bound whose last thirty-second holds fewer.

**Wrong guesses.** Counting each file's rounding, and keeping a full follower behind while another is only short, each changed nothing.

**Test.** That one, unchanged. It was not tried on real processes.
