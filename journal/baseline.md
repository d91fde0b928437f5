# The baseline

The tag `baseline` (f91530f) is the first version that ran the main job whole. Later versions are timed against it.

Three node processes and the generator shared one 32-core AMD EPYC VM, whose CPUs spent about a fifth as long waiting
for their host as running. Every run was complete, with no violation, no wrong denial and nothing undecided.

| Run | Decisions/s | CPU each, µs | Quillbyte p50, ms | p99 | Worst second's p99 | Others' worst second |
|---|---|---|---|---|---|---|
| `hot-split.json`, run 1 | 97,846 | 78.7 | 13.8 | 2,638 | 6,259 | 762 |
| run 2 | 97,771 | 78.0 | 13.6 | 375 | 1,212 | 211 |
| run 3 | 97,784 | 74.5 | 16.1 | 852 | 2,867 | 438 |
| `crash-at-peak.json --scale 0.05` | 84,355 | 73.9 | 12.0 | 168 | 696 | 4,817 |

It was right and slow:

- The worst second of `hot-split` was always the split's. A stall beyond the callers' 100 ms timeout set off retries that took up
  to seven seconds to drain. Calm seconds had a p99 of 15 to 150 ms.
- The generator's own lag had a p99 of about 20 ms there, so part of those waits is not the service's.
- In `crash-at-peak` the kill cost Quillbyte one second at 220 ms. The 4.8 s stall came 13 s after the node returned, and hit only the fleet.
- With the machine oversubscribed (load average 45), the same two workloads left 4% of their requests undecided, on a commit a few minutes older. The audits stayed clean.
