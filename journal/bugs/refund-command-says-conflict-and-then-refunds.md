# `tallyhall refund` said `conflict`, and then refunded

**Found by** a model that tested the command line of 0.8.0.

**How it showed.** The first attempt was slow, and the resend got `conflict` because the key's hold was open. The hold was then committed, and the first attempt arrived and refunded it all.

**Cause.** The command took `conflict` as binding for every call on a key. The clients' table of doubts says that no refusal binds a refund.

**Fix.** A refund in doubt ends as `unknown`.

**Cost.** None.

**Tests.** `ApiTest.aReadOrAKeysRecordIsBelievedInSpiteOfDoubt`, and `refund-command-says-conflict-and-then-refunds.py`.
