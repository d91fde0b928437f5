# A split into one range left its servers in force

**Found by** a model that tested 0.8.0.

**How it showed.** A split with `ways` 1 went to a node that had not yet heard of an earlier `servers`. It answered ok, and the workspace never merged.

**Cause.** The node skipped the deletion if its cached settings had nothing to delete.

**Fix.** It looks at its settings only after the directory has taken the split's other note, which brings them up to date. If that note was not made, it asks the directory for the deletion.

The first fix always asked. Its further write shifted the runs of `SpreadTest.movedRangesJoinTheirLeadersReplicaSets` and `FullFleetTest.aSteadyFleetOfDriftingMachinesCopiesHardlyAnything`, and both then missed their bounds narrowly (3.5 against under 3.5, and 9 copies against under 8). So placement did not keep those bounds in every run, until [copies waited out a drift](../spread-or-stay.md).

**Cost.** A split into one range now fails while the directory is down. It could do nothing then anyway.

**Tests.** `CrewTest.aSplitIntoOneEndsASpreadThatItsNodeHasYetToHearOf`, and `split-into-one-keeps-servers.py`.
