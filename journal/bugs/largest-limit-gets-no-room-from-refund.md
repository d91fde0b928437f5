# A refund gives no room on a limit of 2^53 - 1

**Found by** a model that tested real nodes.

**Cause.** A refund raises `limit`, since `used` never falls, and no amount may pass 2^53 - 1.

**No fix is possible** within the API. Once a period has used 2^53 - 1, any further charge would make `used` fall or pass that bound. Refusing the refund would leave its work on the invoice.
Billing the new work as `overage` only moves the bound, and bills work that had room. The fault only ever refuses work.

**Test.** `testing/known-issues/cases/largest-limit-gets-no-room-from-refund.py` is expected to fail.
