# An election beside a voter that runs every 2 s outlasts its 15 s (open)

**Found by** a model's script for 0.3.0, run again on this release.

**How it shows.** Its other six rows pass. In the last, all ranges had a leader only after 19 and 21 s, on shared cores; 0.3.0 took 17 s under load. Every workspace decided once healed.

**Cause.** Not traced, and not tried on a quiet machine.

**Test.** The case `slow-peer-election`, which is expected to fail.
