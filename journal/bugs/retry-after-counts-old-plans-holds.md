# `Retry-After` counted the holds of a replaced limit

**Found by** a model, the tester "field".

**How it showed.** After a change of billing day, a denial advised 21 s where the amount fitted in 3,601 s.

**Cause.** The forecast took every hold on the meter since the period's start, though the new limit had admitted none of the earlier ones.

**Fix.** A listed hold names the limits in whose current period it takes room. The forecast and the console go by that.

**Not taken.** Comparing with the time when the limit was put is wrong for one that was deleted and put again. Taking the newest holds
until they add up to `held` needs no new field, but usage and holds are read at different instants.

**Cost.** A new request and answer tag. A leader of 0.4.0 refuses the request, and is asked again the old way.

**Test.** `DenialWaitsTest.aHoldThatTheLimitDidNotAdmitFreesNothingOnIt`, and "blames a limit only on the holds that it admitted" in `console.test.js`.
