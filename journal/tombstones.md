# A bound on tombstones

## The problem

A node that drops a replica keeps a tombstone, of 20 to 50 bytes in every checkpoint. Suppose that an old disk returns with that replica, and asks its two former peers.
Without tombstones both answer as blank, sound replicas, and the three elect a leader for a range that lives elsewhere now. `ForgottenGroupsTest` shows that when its guard is taken out.

While ranges only split, a node had at most one tombstone for each range. [Merges](merges.md) end groups without limit. Each leaves a tombstone on its voters, and on every node that it was ever moved from.

## Options

| Option | Verdict |
|---|---|
| Drop them after some time | A disk may be of any age. |
| Keep, for each stretch of positions, the generation of its last merge | Exact for the voters of a merge. But a node from which the range had moved never sees the merge, so its tombstones would stay. |
| Ask the directory before answering for an unknown group | Every recovery would then wait for the directory, which learns of new ranges late. |
| After forgetting any, answer for no unknown group until its leader calls | Safe. But a voter that missed a split would never answer, and after a power cut its peers must hear from it. |
| After forgetting any, answer for every unknown group as a damaged disk does | Safe, since a majority of such replicas elects nobody. We built it, and thought its stalls too rare to matter. But it stopped a new range for good in 1 of 150 seeds: one voter had missed the split, and another had an old disk. |
| **The same, only for groups that a filter of the forgotten ones passes** | **Chosen.** The filter never misses, so it is as safe. Once full, it is the option above. |

A lane keeps 65,536 tombstones, and then moves the older half into a Bloom filter of 1 MiB. It waits with that while any of its replicas lags, since that one might still apply the split that made a forgotten group.

## What it costs

Nothing changes before a lane has dropped 65,536 replicas. The rest is calculated, or from reading the code.

- The filter passes a new range by mistake for one in 200,000 after 100,000 forgotten groups, and one in 50 after a million. That matters only beside faults like those of that seed.
- An old disk that asks about a forgotten group [waits](bugs/old-disks-revive-a-forgotten-range.md), and may have to be emptied.
- A peer that last heard from this node 32,768 drops ago can make it take its own disk for old. That costs a warning and one more recovery.

## Seeds

We ran 300 seeds in which nodes forgot every tombstone as soon as they might. None stalled.
In one, a folder from a trial took part. Its ranges had been merged, and that build lacked the [fix for that](bugs/trial-folder-after-a-merge.md); we did not trace whether forgetting had a share in it.
The usual seeds keep the real bound, which they never reach.
