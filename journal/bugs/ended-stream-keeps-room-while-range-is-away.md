# An ended stream's room stays kept back while a range is away

Release 0.8.0 [keeps no room for overruns](../no-room-for-overruns.md) in a split workspace, which replaced what follows and its tests.

**Found by** a model that tested the last fixes of 0.7.0 on real processes. It is open, and it is a regression.

**How it showed.** While a range was away, a stream reported 8,500 of 10,000 and was released. None of 40 charges passed afterwards, where about 25 had before. No bill was wrong.

**Cause.** A range now tells home of an overrun without a census, but only a complete census lowers what home keeps back.

**Why it is open.** Home stores one sum, so it cannot lower one range's part. A late message could also lower it below a newer overrun, which would bring the wrong bill back. It needs each holder's part in the log, with an order, and that was not built. We kept the fix that caused this, since the bug before it billed overage.

**Case.** `testing/fixed-faults/ended-stream-keeps-room-while-range-is-away.py`.
