# The seeds that failed on the way to 0.9.0

Six of 2,000 new seeds failed at `9106b1f8`, and they repeat only there.

## 1799600737: the audit was wrong

It said that a limit of 2,670 had to be at least 2,818, after a grant of 1,881 and a cut from 789 to 438. That would mean that a size of 789 had paid for 937, so the ledger's 789 + 1,881 is right.

The audit takes off what holds may have given back since the cut, and that came out as -148. A hold that expires before its answer is seen has surely ended by its expiry, but counts as freed only from when it was seen. So it was among the holds that had ended before the cut, and not among those that could have ended by the read.

What is given back can no longer be negative. With that change alone, the seed passes at `9106b1f8`.

## Three faults of moves and copies

A model traced these, and each seed passes at `9106b1f8` with its one fix. None lost a key or gave a wrong answer.

| Seed | Fault |
|---|---|
| 1799601524 | [A moved node with lanes refused the vouch that it asked for](bugs/moved-lanes-refuse-the-vouch.md) |
| 1799601164 | [A new node joined a cluster that an adoption had ended](bugs/joiner-follows-a-folder-left-behind.md) |
| 1799600735 | [A displaced node ended long after its copy had gone](bugs/displaced-node-learns-late.md) |
