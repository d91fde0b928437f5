# One customer's old rate limit blocked every invoice for good

**Found by** a model, the tester "field".

**How it showed.** A plan was set per minute by mistake, used for 45 minutes and replaced by a monthly one of the same name.
That month's export failed for everybody, and `--name` could not help.

**Cause.** A limit keeps 40 periods, and a window with forgotten ones is refused whole, with the workspace's sound monthly row.

**Fix.** The refusal is right, since usage is missing. But the workspace can now be [set aside](one-hold-blocks-all-invoices.md),
and a window takes `period=month,year`, so that its kept plans can be billed. The error names both.

**Not taken.** Halving the window in the command line until the parts pass: a monthly row that ends amid the forgotten minutes
is in no part that passes. Answering with the kept rows and a warning: a program that follows the manual would bill them as complete.

**Cost.** A new request tag in the binary protocol. A leader of 0.4.0 refuses it.

**Test.** `EndedPeriodsTest.aDeletedLimitsForgottenPeriodsFailOnlyTheirOwnWindow`.
