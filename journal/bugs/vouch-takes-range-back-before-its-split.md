# A `vouch` took a range back to before its split

**Found by** a model, by reading. Another model then showed on real processes that the vouch is accepted.

**How it showed.** A range split after its disk was copied. A vouch for that copy was accepted, so the range went on with its old bounds, beside a child that has some of the same keys.
A lost change of members left the directory with a later generation than the range's own, so it ignored the range's routes.

**Cause.** Only `--alone` compared the replica's generation with the listed one.

**Fix.** Before any vouch, the node asks the nodes that it is in touch with for their routes. It refuses if one has a generation that no remaining voter's log reaches. [The options](../vouch.md#a-loss-of-a-split-a-merge-or-a-change-of-members) are in the journal.

**Cost.** Such a range needs its lost node or a salvage. A vouch takes one more round trip.

**Tests.** `LossyVouchTest`, and the script `vouch-takes-range-back-before-its-split`.
