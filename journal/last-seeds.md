# The last failing seeds before 0.5.0

A seed replays only on its build. None of these failed for a lost charge or a wrong decision, but each run ended at its failure, before the last audit. Causes at `7a4aac2c` are from traces and code, and no fix has confirmed them.

| Seed | Build | Cause | Outcome |
|---|---|---|---|
| 66147467 | `395dbc8d` | `status` missed a split's children that only a follower had | [Open](bugs/status-misses-stalled-ranges.md#only-a-follower-has-the-range) |
| 66149543 | `961a8d2d` | A long election put off the report that its winner commits nothing | [Open](bugs/status-misses-stalled-ranges.md#a-new-leader-commits-nothing) |
| 66149853 | `961a8d2d` | As 66147467 | Open |
| 66157203 | `cd6090d4` | After all machines froze for 26 hours, a full node had no majority's time at its first look at the retention. So the gap did not count as time that had lasted, and it kept its records | A [stated wait](../core/cluster.md): a new time must last ten minutes. The seed passes if given those. The simulation still demands 60 s |
| 66162379 | `aa36ca3b` | As 66147467 | Open |
| 66206126, with only disk, move and crash faults | `395dbc8d` | A node rejoined on one old disk, and then got another | [Open](bugs/second-old-disk-after-rejoining.md) |
| 66170287 | `7a4aac2c` | A replaced node rejoined on one old disk, and then got another as all nodes lost power. Its range waits for a choice between folders, with no trial | [Open](bugs/second-old-disk-after-rejoining.md) |
| 66170710 | `7a4aac2c` | A node lost log files as all nodes lost power. A peer started three times in 0.1 s, and the two then took each other for rivals, with no trial. One range stopped. Not traced: why their memories of runs differ | Open. It resembles the README's first stall, whose conditions were not shown |
| 66170781 | `7a4aac2c` | A node was rebuilt after rot in its checkpoint. Days later a peer restarted and took it for a rival, with no trial. Within 0.2 s the first was lost for good. After more restarts, the directory and seven ranges are stopped. `status` asks for a choice that names the lost node, and offers no `vouch`. Not traced: why it became a rival | Open. The stated wait for a lost node and a crash ends with a `vouch` that `status` names |
| 66172194 | `7a4aac2c` | A sound node stopped as forked, and told the operator to move its folder away. As leader it was cut off with one follower, which got an old disk that hung, and ended its recovery. Then the leader restarted. Inferred: recovery ends on `log.last()`, but reports name `log.synced()`, so `isDisownedByAQuorum` saw two recovered voters without its commits | Open. That folder may then hold the only durable copy of acknowledged decisions. No loss was shown |
| 66173371 | `7a4aac2c` | A replaced node rejoined on one old disk, and then got another. It waited as a rival. Once its peers had restarted, six ranges stopped | As 66170287 |
| 66173594 | `7a4aac2c` | Two nodes of five were lost. A node was still ready about 5 s after its last range lost its leader, since its learner there still named that leader, which had stepped down. The leader had logged its removal, and so did not wake it | [Fixed](seeds-of-0.6.md) |
| 66166864 | `bfb6aa68` | A node was ready with no leader or no time | Not traced |
| 66167678 | `c0cc3148` | A stall | Not traced |
| 66176730, 66177621 | `7a4aac2c` | Stalls | Not traced |
| 66177421 | `7a4aac2c` | A stall | [The client, and fixed](routing.md#the-resenders-jobs) |

Release 0.6.0 closed the false rivals, and 66172194, by [comparing histories exactly](histories.md).
