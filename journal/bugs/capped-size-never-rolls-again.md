# A size that has met a full balance never rolled over again

**Found by** the comparison with the [sequential reference](../reference.md). One hold of an ended period freed room while the balance was full. A second freed more after the balance had fallen, and none of that rolled over.

**Cause.** A size had one switch for rolling over, and did not store how much of it has lapsed. The story meets that switch only since [the cap counts the current period's work](long-hold-adds-to-full-balance.md).

**Fix.** A size stores how much of it has lapsed, and only what comes free beyond that may roll over. The manual lets a period roll over what it leaves, so the reference was right.
The simulation's audit had copied the switch. It now works out what each period may still roll over.

**Test.** `ReferenceStoriesTest.whatAHoldFreesRollsOverOnceTheBalanceHasRoomAgain`.
