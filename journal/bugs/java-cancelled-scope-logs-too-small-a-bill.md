# A cancelled Java scope logged too small a bill

**Found by** a model, a tester of 0.6.0.

**How it showed.** In an outage, a scope was cancelled at 100, and its work ran on to 600. After a kill, the log had only the bill of 100.

**Cause.** The larger bill waited behind the one that was being resent, and only a bill that had been sent was logged.

**Fix.** Work that ends behind such a bill is logged at once.

**Cost.** None.

**Test.** `ReservationTest.workThatEndsBehindAResentBillIsLoggedAtOnce`.
