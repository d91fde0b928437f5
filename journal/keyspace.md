# One keyspace, in which a key meets its record

## The problem

A resend must find the record of its first attempt, and the record must be written in the same step as the
spending. Both must hold while a workspace is cut from 1 range into 32 at 80,000 requests a second.

Others have lost this in splits. YugabyteDB has two reports of a write running twice afterwards: a retry to a
child was given a new request id (issue 14005), and a restarted child replaced its records with its parent's
(issue 32697). Rebuilding such records from 660 seconds of log also stalled its children (issue 14265). Those
reports were read in excerpt only.

The size rules out copying. A day of the fleet is 173 billion keys, and the hot workspace alone has 6.9 billion.
At 40 bytes a record, one of its 32 ranges holds 8.6 GB.

## Options

These were weighed on paper; only the last was built.

| Route by | A resend finds its record | Why not |
|---|---|---|
| Workspace | Yes | One Raft group caps a workspace, and it cannot be split. |
| Any range with budget, records in a separate store | Only through that store | Record and spending are in two groups: two-phase commit on every request. |
| Limit and key | Yes | A key would be unique only per limit, and a request on two limits would span two ranges. |
| Hash of workspace and key alone | Yes | Each of 40,000 small workspaces would be scattered over every range, with its budget in escrow everywhere. |
| Connection and sequence number, as Kafka's producers | For the last five batches | A caller that restarts has lost its identity, and the promise is 24 hours. |
| **Hash of workspace, then hash of workspace and key** | Yes | Chosen. |

## The choice

A position is 64 bits of the workspace's hash followed by 128 bits of the key's. A workspace is therefore one
interval. A small one lies inside a range with its neighbours and needs no escrow. A hot one is cut by key hash,
which spreads its load evenly without sampling keys. As in RIFL, the completion record lives and moves with the
thing it changed: here a record's position is its request's, so a split only draws a new boundary over files
already sorted that way.

- **128 bits for the key.** Records store no key, only the hash. With 6.9 billion keys a day, 64 bits would
  collide about once a day (n^2 / 2^65 = 1.3), and each collision would replay a stranger's decision. With 128
  bits that is 7e-20 a day.
- **64 bits for the workspace.** A collision only makes two workspaces neighbours: counters are found by name,
  and the key's hash covers the workspace's name too.
- **SHA-256, truncated.** Callers choose keys, so a hash that can be made to collide would let one key answer for
  another. Every client language has SHA-256. Fields are length-prefixed, so ("ab", "c") is not ("a", "bc").
- **The node hashes again.** The wire carries no position, so a faulty client cannot store one key under two.

## What it costs

Calls without a key (check, usage, limits, grants) all go to the workspace's first position, so they do not
spread with a split. Listing workspaces or holds comes out in hash order. A split workspace's budget must be
divided among its ranges, which is what escrow is for.
