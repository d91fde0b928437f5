# A second `close` of the Java client billed nothing

**Found by** a model, the tester "clients".

**How it showed.** A stream counted 5, the client was closed, and the stream counted 7 more. After another `close`, 5 were billed. The manual promises 12.

**Cause.** All of `close` ran only once. The rest waited for the work's end or the exit hook, and a `halt` after the second `close` would have lost it.

**Fix.** Every `close` bills; only the first disconnects.

**Cost.** None.

**Test.** `ReservationTest.aSecondCloseBillsWhatWasCountedSinceTheFirst`.
