# A salvage over a damaged image kept keys that nothing could explain

**Found by** a model that tested the operator's tools on real processes. Release 0.8.0 has it too.

**How it showed.** A range's disks were lost, and its image in the backup had a bad byte. Restored with `--limits` and all the work, 10,000 tokens and 10 images came back as 10 tokens and 10,000 images. A salvage into an empty folder gave the right bill.

**Cause.** The salvage kept the folder's keys. A record gives its costs by the meters' numbers, which only the image explains, and the rows of `--limits` numbered them in another order.
Such keys also kept their lines from being counted in the history, or refunded to their subjects. And an old survivor beside a damaged image got the folder's later keys without their usage, so their lines were not billed at all.

**Fix.** A key is restored only with an image that counts it. A restore passes over the keys of a `lost` stretch, so that also mends salvages that were already taken. A salvage keeps no key that is later than its survivor, unless the folder's image is sound.

Reading the meters' order from the lines would work only where every meter has a line with an amount of its own.

**Cost.** A key of a `lost` stretch that no line has gets `too_old` where it used to replay, as after a salvage into an empty folder.

**Tests.** `SalvageOverDamageTest`, `SalvagedCustomersTest`, and `salvage-over-a-damaged-image-bills-wrongly.py`.
