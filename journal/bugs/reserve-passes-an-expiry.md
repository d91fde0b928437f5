# A reserve that passed an expiry pledged the wrong source

**Found by** the reference, in seeds 2022240, 2072994 and 2090839. The manual then allowed it.

**How it showed.** After an outage, the list of grants had 300 left where 340 was right, until a hold ended.

**Cause.** While an expiry waits for a count, home admits what fits the size. The expiry then closed the open span with those later keys in it. So the hold kept the size, and later work spent credit that it would otherwise only have pledged.

**Fix.** From format 9 an expiry does not close a hard limit's open span while the size pays for all of it. No key can pass an expiry otherwise, so the spans are the same with an outage and without. The wallet still takes a new number, so that a claim from before the expiry is made again. The reference has the same rule.

**Not chosen.** Making such a reserve wait would stop all reserves while one range is away. Moving those keys into the next span needs their usage for each due expiry, and span numbers that ignore them.

**Cost.** Keys on either side of such an expiry share what they spent, as they would have without that credit.

**Test.** `ReferenceStoriesTest.aReserveThatPassesAnExpiryPledgesWhatItWouldHaveAfterIt`.
