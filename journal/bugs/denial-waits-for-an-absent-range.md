# A denial waited for a range that was away

**Found by** a model that tested the fixes of a denial's name, [in charges](denial-names-limit-that-resets-first.md) and [in checks](check-names-limit-that-resets-first.md). It was in no release.

**How it showed.** A user had used up a daily limit in a split workspace with a monthly one. While home or another range was away, that user's charges, reserves and checks got `busy`, `unknown` or `moving`. Release 0.8.0 denied them. A caller that goes on unchecked in an outage would have served them.

**Cause.** The denial waited to learn whether the month was full too. A denied call is no demand, so a range whose users were all denied got no share of the month, and each of their calls became a claim. A logged claim cannot end without home.

**Fix.** The range first asks what home's pools have to spare (`SpareCall`). That is not logged, and all denials that wait share one question.

| Home says | The call |
|---|---|
| The later limits have the amount | Is denied at once, with no claim. |
| One of them lacks it | Becomes a claim, or a check goes on to home. If that budget cannot be counted in time, the call is denied by the limit that is known to be full. |
| Nothing for about 250 ms | Is denied by that limit. So are later ones, with no wait, until home answers. |

In the log, a command that may become a claim waits for the right name, and a plain one does not.

**Not chosen.** Undoing the two fixes would bring the wrong names back in a healthy cluster. Counting denied calls as demand would let one user's flood make a budget scarce.

**Cost.** In an outage a denial can name a limit that resets too early, as in 0.8.0. A denial still takes a claim, and can have the budget gathered, if home's pool lacks its amount and usage alone does not prove the later limit full. If home fails just after it has said so, that key waits for it.

**Tests.** `DenyingLimitTest.aFullUserIsDeniedWhileAnotherRangeIsAway` and `aFloodOfDenialsMakesNoClaims`, and `full-user-is-not-denied-while-home-is-away.py`.
