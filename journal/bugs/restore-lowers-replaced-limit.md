# A replaced period's limit depended on when its wallet was called

**Found by** `RestoredCustomersTest`, on seed 2066.

**How it showed.** After a new anchor, the former period read a `limit` of 1,000 in the old cluster and 990 in the restored one.

**Cause.** Its limit included what was left of the size that it shares with its successor, as of the wallet's last count. Any grant or restore counted again.

**Fix.** A replaced period without overage reads what it left unspent itself, whatever its successor spends. Its holds can still take only what is truly left.

**Cost.** None was found.

**Tests.** `RestoredCustomersTest`, seed 2066.
