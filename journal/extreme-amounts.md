# Sums of the greatest amounts

## The problem

An amount may be 2^53 - 1, called M here, and a record is never denied. A model that fuzzed 0.7.0 on real nodes ended two of three nodes with such records, in two ways, and blocked a restore in a third.
Each sum had its own rule at its bound. Some stopped, some wrapped, and the figures that were worked out from two of them then disagreed.

## What was wrong, and the rule for each

| Sum | In 0.7.0 | From format 8 |
|---|---|---|
| What a holder tells home | Its counter stopped, but it subtracted each claim's whole amount, and so sent -M for each record. A sum of 1,024 of those borrowed from the held amount that is packed beside it. | It subtracts only what its counter took, so each figure in a sum of transfers is the change in a counter. Home stops what it knows at 2M. |
| A hard limit's overage | It stopped at M, including what had been repaid. After a record of M and its refund, later overage was billed nowhere. | It stops at 2M, as a soft limit's does. At most M can be repaid, so `overage` reads M whenever more was dropped. |
| A restored wallet's work | All of it entered the budget as a debt, which stopped at M. The wallet kept the whole sum, and the budget then had negative room, or room that did not exist. | The budget takes what is used and what is owed from the wallet. |
| A restored wallet's refunds | They were the counters' sum, though refunds had raised the limit only to M. | They stop where the limit did. |
| A soft limit's holds | Nothing bounded them, and 4,096 of 2^52 read as none. | A hold or growth is refused if `held` would pass M. |

The second row was in no report. A random test of restores with extreme amounts differed in 28 of 1,000 workspaces, and the first guess was that the restore was wrong. It was the running cluster that had dropped the work.
The fourth was found by restoring a backup that the fuzzer had left.

## Options

- **Wider fields in a transfer.** That needs a second encoding beside running totals that are already stored, and still lets home's own sum wrap. It was not built.
- **Dropping overage at M beyond what is repaid,** as a soft limit's wallet does. A merge or a census raises the debt to the holders' sum, and would have brought dropped work back behind a wallet's back. So the holders and home share one bound.
- **Bounding each holder's soft holds.** A split hands holds to the child and leaves their sum with the parent, which would then deny for the rest of the period. And the sum over holders would still pass M.
  So `SoftHolds` is a small escrow. Home may hold half of M alone, and each other holder a 2,048th of the rest. Beyond that a hold is claimed, and beyond home's half the budget stays gathered. Every denial is then exact.

## Holds that "no longer fit" in a quiet restore

The fuzzer's backups showed two causes, and neither needed a large amount.

Home is copied again after its holders. If a hold expired in between, the wallet had four holds in a span of which the holders' images had five. The restore picked four by age, kept the expired one, and so ended live holds in its place.
It now takes those that had expired by home's image to be the ones that ended. The other cause was only the count, which included holds that had expired anyway.
A third cause is by reading: a soft limit's holds of over M in all do not fit a restore. Only a backup from before format 8 can have them.

## Checks

`ExtremeAmountsTest` fails in four cases if the holder subtracts as before. `RestoreAtRestTest` compares every row of 120 random workspaces before and after a restore, and 600 passed.
The three fault scripts pass on real nodes.

## What remains

A wallet that 0.7.0 had already left with a negative held amount stays so until its period ends. Looking ahead no longer throws on it.
