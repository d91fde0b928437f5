# A late report was answered `committed`, and counted nowhere

**Found by** a model that tested the clients of 0.6.0 on real processes.

**How it showed.** A hold with no subject expired, and its meter's only limit was replaced by one for each subject. The final report said that 600 were billed, and no usage showed them.

**Cause.** A late report passes over limits for which it lacks a subject, since the caller cannot add one. The check for `no_limit` asked only whether the meter had any limit.

**Fix.** The check asks whether some limit would count this key's work. The refusal is `no_limit` with the meter, which the clients already handle by logging that part of the bill. `invalid` would have blamed a request that nobody can correct.

**Cost.** None.

**Tests.** `SubjectsTest.lateWorkThatNoLimitWouldCountIsRefused`.
