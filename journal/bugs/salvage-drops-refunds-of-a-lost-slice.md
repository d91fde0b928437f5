# A salvage dropped the refunds that a lost slice had counted

**Found by** a model that tested the operator's tools on real processes. Release 0.8.0 has it too.

**How it showed.** A slice refunded some keys and then split. Its disks were lost, while home and its children survived. With complete logs, `refunded` went from 600 to 300, nothing was named, and the refunds replayed, so nobody could make them again.

**Cause.** A split moves a refund's key and leaves its count. The restore took a refund for counted if its key was there. [The earlier fix](salvage-misplaces-refunds.md) covered only refunds that were later than home's image.

**Fix.** Refunds follow the rule for work: in a period of `unsure_usage`, the greater of the images' count and the sum of the lines stands.
A refund whose own key may be lost is still named, but the guess now has it, where it was dropped. One that is later than home's image is made again, and taken out of the later holders' counts.

**Cost.** None.

**Tests.** `SalvagedCustomersTest`, which now also loses a slice that has split, and `salvage-drops-refunds-of-a-lost-slice.py`.
