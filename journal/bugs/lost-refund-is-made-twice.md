# A refund among lost keys was made twice

**Found by** a model that tested the operator's tools. A resend left 1,000 refunded of 500. A restored whole refund also answered `mismatch` once a later report had billed more.

**Cause.** A logged key is stored under the restore's time, so it seemed newer than the loss. A refund was compared with the key's last bill.

**Fix.** A refund in doubt gets its record, and one without a line gets `too_old`. A refund is compared with the bill of its own time.

**Cost.** None was found.

**Test.** `RestoreLossTest` and `RestoreRefundsTest`.
