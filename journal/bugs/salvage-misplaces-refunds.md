# A salvage lost or backdated the refunds that only a holder had

**Found by** `SalvagedCustomersTest`, in seeds 23 and 46, while a model fixed [the lost home](salvage-without-home-drops-credit.md).

**How it showed.** A refund from before a split was missing from its period, and nothing was named. One from after the split gave its room too early, which contradicted an earlier reading.

**Cause.** The restore skipped each logged refund whose key was in the backup. But a split moves the key and leaves the count, and only home knows which grant a refund gave back.

**Fix.** A logged refund from after home's image is made again at its own time. It is taken out of the later holders' counts, as far as they have it.

**Cost.** None.

**Test.** Those two seeds.
