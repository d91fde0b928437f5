# A copy of a running node took the place of one of its lanes

**Found by** the simulation, in seed 7596 of `6a9e7859` with `--lanes 0.4`.

**How it showed.** A copy of a node's folder started at another address, where it could reach the peers but not its original. The original then exited, since one of its three lanes had been displaced.

**Cause.** Each lane of the copy asked only its own witnesses whether they still heard the original. A lane talks to one lane of each peer, and the copy was older than that pairing. So one lane's witnesses heard nothing, while the other two lanes knew that the original ran.

**Fix.** Word of the other process belongs to the node (`PlaceClaims`). No lane claims its place while another lane has such word, or has found the folder to be a copy. This costs nothing.

**Wrong guess.** We first blamed lanes without ranges. A test with eight lanes on each node passed without the fix, so that was not it.

**Test.** `CopiedLanesTest`. It has not been shown on real processes.
