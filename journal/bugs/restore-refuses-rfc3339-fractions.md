# Times with 4, 5 or 8 fraction digits were refused

**Found by** a model, a tester of the operator's tools.

**How it showed.** `restore --work` refused 17 of 200 lines whose times had no trailing zeros, as Go and PostgreSQL write them.

**Cause.** `WrittenTime` listed the lengths that it took.

**Fix.** Any fraction is cut or padded to nine digits first. That holds for every time in a file or an option.

**Test.** `LimitFileTest.aTimeMayHaveAnyNumberOfFractionDigits`.
