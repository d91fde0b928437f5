# A limit that came back sent a threshold twice

**Found by** a model, in seed 4705 of `AlertsAgainstReferenceTest`.

**How it showed.** A PUT replaced a hard limit with a soft one, and a plan brought the hard one back in the same period. Its threshold of 80 came again, although the work had stayed above it.

**Cause.** A limit that comes back must not count its own usage among what it takes over, so that was subtracted. But a PUT hands on no such sum, so the subtraction removed the other limit's usage instead.

**Fix.** From format 9 it is subtracted only from what earlier limits had handed on. The reference had the same formula.

**Cost.** None.

**Test.** The last story of `AlertsAgainstReferenceTest`.
