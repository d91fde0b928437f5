# The refund of a late report went to the wrong limit

**Found by** a model that tested real nodes. After a change of plan, the invoices were 500 and -500.

**Cause.** A refund counted all of a key's work at its hold's time.

**Fix.** `RefundedBills` reads the late reports, newest first, and the claim names each one's time and limits. That costs one read for each late report.

**Test.** `RefundsTest.workThatWasReportedAcrossAReplacementIsRefundedWhereItWasBilled`.
