# The manual's `make_again` said `committed` after dropping work

**Found by** a model, a tester of the clients.

**How it showed.** A bill had 0 tokens and 5 images, and `images` had lost its limit. The recipe recorded the 0 tokens and returned `committed`. Once the limit was back it got `mismatch`.

**Cause.** It left out any meter without a limit, [as the clients do](late-record-refused-for-deleted-meter.md). They log that meter's work as a new bill, and the recipe forgot it.

**Fix.** It leaves out only unused meters. Otherwise it returns `no_limit`, which spends no key.

**Not taken.** Billing the other meters, and the rest under the next record key. The scope's later work may have that key.

**Cost.** To bill the other meters of such a bill while the limit is gone, the caller sets that meter to 0.

**Test.** `test_a_bill_keeps_its_key_while_some_of_its_work_has_no_limit`.
