# The last failing seeds before 0.5.0

A seed replays only on its build. None of these failed for a lost charge or a wrong decision.

| Seed | Build | Cause | Outcome |
|---|---|---|---|
| 66147467 | `395dbc8d` | `status` missed a split's children that only a follower had | [Open](bugs/status-misses-stalled-ranges.md#only-a-follower-has-the-range) |
| 66149543 | `961a8d2d` | A long election put off the report that its winner commits nothing | [Open](bugs/status-misses-stalled-ranges.md#a-new-leader-commits-nothing) |
| 66149853 | `961a8d2d` | As 66147467 | Open |
| 66157203 | `cd6090d4` | After all machines froze for 26 hours, a full node had no majority's time at its first look at the retention. So the gap did not count as time that had lasted, and it kept its records | A [stated wait](../docs/cluster.md): a new time must last ten minutes. The seed passes if given those. The simulation still demands 60 s |
| 66162379 | `aa36ca3b` | As 66147467 | Open |
| 66206126, with only disk, move and crash faults | `395dbc8d` | A node rejoined on one old disk, and then got another | [Open](bugs/second-old-disk-after-rejoining.md) |
