# A restore misread a log that a database had saved

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** PostgreSQL writes `f` for false. A commit with that in `answered` was billed beside its record key, 1,400 for 700. A column `labels.model` was dropped.

**Cause.** Only `false` had a meaning, and any other text counted as true. Flattened amounts were read, but flattened labels were not.

**Fix.** `answered` is read like every other flag, and text that is no flag is refused. Flattened labels are read.

**Cost.** A log that uses `answered` for something else must rename it.

**Tests.** `WorkFileTest.aDatabasesFlagsAndFlattenedLabelsAreRead`.
