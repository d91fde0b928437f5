# Java's logged bills lacked the subject, member and labels

**Found by** a model, a tester of 0.6.0.

**How it showed.** A client was closed in an outage. Neither its log nor its exception said whose work the bill was, so the record that stands in for a lost hold could not be made.

**Cause.** The bill was the bare final report, which has no place for them.

**Fix.** The log and the exception's message also show that record, and `UnbilledException.recordFor` gives it.

**Not taken.** A public type for bills. It would break programs that pass each of `bills()` to `decide`.

**Cost.** None.

**Test.** `ReservationTest.aBillThatWasGivenUpSaysWhoseWorkItIs`.
