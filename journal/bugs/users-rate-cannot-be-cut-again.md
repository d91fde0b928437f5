# A rate for each subject could be cut only 256 times

**Found by** a model that tested the fixes for 0.7.0 on real processes. No release had the fault.

**How it showed.** A sliding or concurrent limit for each subject was cut 256 times. A month later, another cut was still `invalid`.

**Cause.** A cut is remembered until two periods have ended, and such a limit's period never ends.

**Fix.** A former size serves only to repay overage, which those limits never have. From format 7 they keep none.

**Cost.** None.

**Tests.** `FormerSizesTest.aLimitThatHasNoOverageMayBeCutAnyNumberOfTimes`.
