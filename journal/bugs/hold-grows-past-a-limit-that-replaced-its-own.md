# A hold grew past a limit that had replaced its own

**Found by** a model that tested 0.9.0 on real processes before its release.

**How it showed.** A PUT with `replace` put a limit of 100 with another anchor in place of one of a million. The new limit was full, and an older hold grew by 499,990.

**Cause.** [The fix for streams after an upgrade](upgrade-stops-streams-that-fit.md) took any limit of the same name and kind for a successor. But a PUT's replacement counts from zero, so it neither judged the growth nor counted it. The reference had the same rule.

**Fix.** A growth beside a hard replacement needs the real link: a size that their wallet shares, or a subject's counter that has gone on in it. A hold whose period had ended before the change needs none, since it never takes the room of a later period.

**Cost.** Such a hold does not grow, as in 0.8.0.

**Tests.** `ReportTest.aHoldDoesNotGrowPastALimitThatBeganFromZero`, the reference, and the script of this name.
