# A restore moved a grant ahead of an earlier PUT

**Found by** a model that tested restores on real processes.

**How it showed.** A new plan, a new anchor, a PUT that changed nothing and a grant made the restore refuse whole logs.

**Cause.** The first pass over single limits does not know the changes of the whole workspace, so it saw gaps in their versions. It took those for a wrong clock, allowed five minutes of error, and filled a gap with the later grant.

**Fix.** That pass believes the log's clock. Only the second pass, which has every line, may doubt it.

**Cost.** None was found.

**Tests.** `RestorePlansTest.aGrantStaysBehindAPutThatOnlyRepeatedWhatAnAnchorHadLeft`.
