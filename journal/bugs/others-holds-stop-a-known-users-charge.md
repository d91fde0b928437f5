# Others' holds stopped a known user's charge

**Found by** a model that tested the [reserved memory](../reserved-memory.md) before it was released.

**How it showed.** Small workspaces filled a node of 128 MB with holds. The charges of another workspace's known users then got `busy`, and a scheduled change of plan ended as `refused`.

**Cause.** A node that an earlier release has overfilled stops its rows and waiting changes. It took itself for one once use and reservation together passed 11/8 of the budget, or 9/8 for a change. Holds alone may take 5/4.

**Fix.** `Overbooking` goes by the reservation alone, which admission keeps under 5/4. It stays on until use and reservation fit the budget again.

**Cost.** A node whose holds have filled the margin may reach the sum of both, which is 5/2 of its budget at most, or 5/8 of its heap. A leader goes by its own node here, and not by a follower with a smaller heap. A restart forgets that a node was overbooked, if under 5/4 is still reserved by then.

**Tests.** `SubjectMemoryTest`, `WaitingChangesTest`, and `testing/fixed-faults/others-holds-stop-a-known-users-charge.py`.
