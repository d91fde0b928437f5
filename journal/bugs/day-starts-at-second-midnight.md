# Where midnight comes twice, an hour went to the day before

**Found by** a model, the tester "ledger", in the Azores and Cuba.

**Cause.** A boundary was the origin plus some days, and in an overlap Java keeps the origin's offset, which is winter's.

**Fix.** Without an anchor a boundary takes the earlier offset. An anchored limit keeps its rule, since its own offset is the user's choice.

**Cost.** None. A period that is already stored keeps its bounds.

**Test.** `CalendarTest.findsThePeriod`.
