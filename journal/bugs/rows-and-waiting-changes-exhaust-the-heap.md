# Rows and scheduled changes grew past the heap

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** 80,000 users on heaps of 128 MB got 63 more limits each, and their next charges ended all three nodes. 4,000 small workspaces that were scheduled onto a plan of 64 limits ended a node at that instant.

**Cause.** Both were admitted at their first size. A row was checked only when it was made, at 20 bytes a limit, and a change with `from` as a resize. Neither may be refused later.

**Fix.** Both reserve their room when they are admitted. A row reserves by its workspace's limits (`RowSizes`), and a new limit must fit all the rows that it lengthens. A waiting change reserves its new limits, with their wallets and watches. An override is admitted too, and so is a plan, which the call fuzzer found.

**A cluster that this has stopped** has that state in its logs. Long rows now keep an eighth to spare, and not a half, so two of the script's three nodes came back on their 128 MB. All three did on 160 MB. A node that the scheduled changes had ended died again on its 128 MB, and came back on 256 MB. Every replica must apply what is logged, so nothing can be left out of a replay. While the state is over 5/4 of the budget, charges go on and new holds get `busy`.

A model then found that a limit which was put while a change waited took that change's room a second time. It must now fit beside it.

**Cost.** A subject with several limits counts for more, and one with a sliding limit for 580 bytes more. A split passes once over the rows that it moves. With one limit, as many subjects fit as before.

**Tests.** `SubjectMemoryTest`, `WaitingChangesTest`, the crowds of `CallFuzzTest`, and `existing-users-counters-exhaust-the-heap.py` and `scheduled-changes-of-plan-exhaust-the-heap.py` in `testing/fixed-faults/`. [The design](../reserved-memory.md) has the options.
