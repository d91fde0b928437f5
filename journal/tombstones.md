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
| **After forgetting any, answer for an unknown group as a damaged disk does** | **Chosen.** Forgetting is a loss of state, and recovery already has a rule for that: a majority of such replicas elects nobody. |
| The same, only for groups that a filter of forgotten ones passes | The filter fills up in the end, so the case without it must work anyway. |

A lane keeps 65,536 tombstones, and then forgets the older half. It waits with that while any of its replicas lags, since that one might still apply the split that made a forgotten group.

## What it costs

Nothing changes before a lane has dropped 65,536 replicas. After that, from reading the code:

- If two voters both skip a split by a snapshot, and both restart before they get the new range, that range waits for a salvage.
- A forgotten tombstone no longer stops two old disks that return together, or an operator who vouches for one.
- A peer that last heard from this node 32,768 drops ago can make it take its own disk for old. That costs a warning, since its replicas have recovered by then.
