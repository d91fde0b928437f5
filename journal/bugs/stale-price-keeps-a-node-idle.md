# A moment's high price kept a node idle

**Found by** a model that ran the drills `grow.json` and `hot.json`.

**How it showed.** A minute after a cluster had grown, one node led a sixth of its share. A workspace that turned hot had only two leaders after 5 s, probably for the same reason.

**Cause.** A node measured a high price in a crowded moment, and was emptied. It then sent too few frames to measure another, and forgot with a half-life of ten minutes. A hot workspace also withheld its third from any follower that was half as dear again as a quick leader.

**Fix.** A high price fades in 2 s, or more slowly the more samples have shown it. In a crew it fades twenty times more slowly: a slow follower that had been emptied for the hot range otherwise looked well before it was replaced. A follower is denied its third for its price only if it is also 30% dearer than the median.

**Cost.** A machine that really is slow is tried again a few times before its price lasts.

**Tests.** `RoomyFleetTest.aNodeThatWasSlowForAMomentGetsItsShareBack` and `aFollowerThatWasSlowForAMomentIsDealtItsThird`. With the first form of the rule, two real runs of `grow.json` were even after 35 s, and one of them then failed its second check.

**Both drills still failed** on the final form, on a machine with a load of about 70. In one run of `grow.json`, the nodes led 1,130 to 2,608 requests a second after a minute, where they had led 337 to 2,727. We did not trace whether unequal prices or the [wait for a drift](../spread-or-stay.md#the-rules) left that gap.
One run of `hot.json` had three leaders after 4.2 s, and was not even before its load ended. Another had four ranges on two leaders after 5 s. So the stale price was at most one of the causes, and [the others](../prices-and-drills.md) were found later.
