# A call, stage by stage

On 24 servers, one call in 256 was traced from its generator to a follower's disk and back. A median hot call took 25 ms, of which 11 lay in about ten steps of 1 ms each.
Turns that follow their syncs, evenly spaced entries, earlier answers and reads that send no bare acknowledgement took 2 to 3 ms off it.
