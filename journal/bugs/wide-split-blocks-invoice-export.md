# One widely split customer stopped the export

**Found by** a model, the tester "field".

**How it showed.** With nodes 30 ms apart and one workspace in 1,024 ranges, `export` and `workspaces` timed out on an idle cluster.

**Cause.** A page of workspaces asked every range in turn, also the 1,023 that cannot hold a home, and had no deadline. Each resend
began the page again.

**Fix.** A range's cursor skips the rest of its last workspace. A page of workspaces or holds ends after a second, with its cursor.

**Cost.** A page may be short or empty before the last. The manual always said to follow `next_cursor` to null.

**Test.** `EndedPeriodsTest.aListOfWorkspacesSkipsTheRangesThatCanHoldNoHome`.
