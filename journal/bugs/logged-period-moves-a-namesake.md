# A logged period moved the period of a replacement in UTC

**Found by** the simulation, in 2 of 2,000 seeds.

**How it showed.** A limit in a named zone was replaced by one in UTC with an anchor. After a restore, the new limit's work lay in a period with the old limit's boundaries.

**Cause.** A `period` line names no zone, so it went to the limit of that name whose own period was nearest. With other zone rules, that could be the wrong one.

**Fix.** A limit in UTC takes only a period that is exactly its own. Between two named zones the nearest still won, and nothing was named, as a model that checked this page showed.
Such a line now settles neither limit's period, so with other zone rules the restore names it (`aLoggedPeriodThatMayBeEitherNamesakesSettlesNeither`).

**Test.** `RestoreDoubtsTest.aLoggedPeriodDoesNotMoveThatOfAReplacementInUtc`. It was not staged on real processes.

**That fix was too wide.** A day within a month counted as alike, so a tester's restore asked for a month's line that it had, because the plan had once been daily. Only a namesake with the same kind of period now leaves a doubt (`aLoggedPeriodIsNotThatOfANamesakeWithShorterOnes`). Asking for a difference below the shorter period's length passed every test too, but would have ignored the lines of a zone that this Java lacks.
