# Two nodes that leapt together while cut off confirmed each other

**Found by** a model, the tester "t-ident", in the new rule for time. 0.4.0 has it too. Both clocks of two machines of five leapt two days during a cut: they deleted their
records, and later charged 4,000 keys of 4,000 again. A leap of 35 days in a cut of 3 s (`two-leap-stamp-for-good`) left stamps that far ahead.

**Cause.** Silent voters are left out while nobody objects, so that a range with a majority goes on in a cluster that has none. Two that shared a leap met that rule.

**Fix.** A node notes when its monotonic clock has passed more than 3 s unwatched, and says so in its report. Fewer than a majority can then confirm a time only if one of
them has watched it pass. And records are dropped only by a time that a real majority has confirmed, which also covers two clocks that run fast together.

**Not chosen.** Believing such a gap after a wait, as with a step of most clocks. A leap would then be believed in any cut that lasted long enough.

**Cost.** All nodes of a cut-off minority that are paused together for over 3 s refuse until they hear a majority. A minority keeps its records past the retention.

**Tests.** `MajorityClockTest.twoOfFiveThatLeapTogetherHaveNoTimeUntilAMajorityAnswers` and `aTimeThatOnlyHalfHaveConfirmedDropsNoRecords`.

**Checked** by a model that did not write this. A leap of 1 to 3 s still broke the promise of stamps within a second. The two cannot tell it from a shared pause, but they could refuse after both, so it is a choice. It has [since been fixed](two-leap-a-little.md).
