# A refund gives no room on a limit of 2^53 - 1

**Found by** a model that tested real nodes.

**Cause.** A refund raises `limit`, since `used` never falls, and no amount may pass 2^53 - 1.

**No fix is possible** within the API. Once a period has used 2^53 - 1, any further charge would make `used` fall or pass that bound. Refusing the refund would leave its work on the invoice.
Billing the new work as `overage` only moves the bound, and bills work that had room. The fault only ever refuses work.

**A second model tried to refute that,** and could not. A refund could cancel overage and leave `limit` alone, but then `used + overage` would fall, against P7.
It found that the bound is easier to meet than it seemed: one mistaken record of 2^53 - 1 and its refund take any limit there. A new anchor gives room again. Work from before the mistake may then read as overage in the old period, and leave the new size whole.

**Tests.** `ExtremeAmountsTest` asserts the stated bound, and the way out.
