# A workspace's 2,049th meter billed its first

**Found by** a model that tested the core of 0.6.0 on real processes.

**How it showed.** A charge of 500 on a new budget of 10 was allowed, and billed on a meter that the call never named. Deleted meters count, so a budget for each job gets there.

**Cause.** `Cost` packed a meter's index into the 11 bits above its amount. Release 0.6.0 raised the bound on a workspace's limits from 512 to 8,192, and nothing tied the two together. The history's cells had the same fault at 4,096, where reading them threw an exception.

**Fix.** A cost keeps its meter and amount apart. Its stored form always had room. A cell's stored key puts the 13th bit of its meter into a bit that was never used.

**Not taken.** Refusing the 2,049th meter would have been shorter, but would lower a documented bound, and strand the workspaces that are past it.

**Cost.** A cost of several meters takes 8 more bytes for each further one. Until format 7, calls on such a meter get `busy`, since a replica of 0.6.0 would still apply them to the wrong one. Work that 0.6.0 billed wrongly stays where it is.

**Tests.** `ManyMetersTest` and `LabelTotalsMetersTest`.
