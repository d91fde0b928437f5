# A refund on a replaced limit had no `final` alert

**Found by** a model, as a tester of 0.6.0.

**How it showed.** The invoice had 70 refunded, and the alerts had 0.

**Cause.** A refund opens a new period of the old limit, but only the periods of live limits were watched.

**Fix.** The periods of deleted limits are watched too.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.theRowOfARefundOnAReplacedLimitIsToldAsFinal`.
