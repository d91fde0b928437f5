# Some customers' failing alerts kept others' from being resent

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** Beside 900 alerts that a slow receiver always refused, about half of 100 others got no second try in 90 s.

**Cause.** The scan moved on whether or not the line had room. A place that came free fell to whichever workspace the scan had reached, and a receiver with a steady pace met the same ones each time.

**Fix.** Repeats that are due wait in one queue for all of a lane's ranges, and go in turn. Stopping the scan at the first alert without room would have been fair only within a range, and would have held up first tries.

**Cost.** A queue entry for each alert that waits.

**Tests.** `UnsentAlertsTest.alertsThatKeepFailingTakeTurns`.
