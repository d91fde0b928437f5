# A split into one range left its servers in force

**Found by** a model that tested 0.8.0.

**How it showed.** A split with `ways` 1 went to a node that had not yet heard of an earlier `servers`. It answered ok, and the workspace never merged.

**Cause.** The node skipped the deletion if its cached settings had nothing to delete.

**Fix.** It always asks the directory.

**Cost.** A split into one range now fails while the directory is down. It could do nothing then anyway.

**Tests.** `CrewTest.aSplitIntoOneEndsASpreadThatItsNodeHasYetToHearOf`, and `split-into-one-keeps-servers.py`.
