# A size that has met a full balance never rolls over again

**Found by** the comparison with the [sequential reference](../reference.md). One hold of an ended period freed room while the balance was full. A second freed more after the balance had fallen, and none of that rolled over.

**Cause.** A size has one switch for rolling over, and does not store how much of it has lapsed. The story meets that switch only since [the cap counts the current period's work](long-hold-adds-to-full-balance.md).

**Open.** No fix has been tried. The simulation's audit of rollover expects what the ledger does, so the rule must be settled first.

**Test.** `ReferenceStoriesTest.whatAHoldFreesRollsOverOnceTheBalanceHasRoomAgain` is expected to fail.
