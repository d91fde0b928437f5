# A range that a lossy vouch had stopped stayed stopped after the upgrade

**Found by** a model that vouched for an old disk on release 0.8.0 under load, and then upgraded the nodes.

**How it showed.** The old disk brought back a hold in a slice of a workspace with credit. When the hold ended a second time, home's range stopped on every replica. The new release stopped at the same entry.

**Cause.** Home's wallet throws if a span has no hold left to end. The [recount](../recount.md) prevents that from format 9 on, but it could not begin behind an entry that was already logged.

**Fix.** In an entry of an earlier format, home grants such a claim and counts nothing for it. Every earlier release threw there, so no replica has applied it otherwise. The recount then takes the work from the holder.

**Cost.** None in format 9. Until the last node is upgraded, that limit may lack the claim's work.

**Two more ways.** The second end may use up the place of another hold. If that one is decided at home, or lies in the open span, its end still threw. Random histories that end most of their holds twice stopped so in 47 of 400 seeds.
Counting the call in the budget but not in the wallet left the two at odds, so that later entries threw. So neither may change:

- Home counts the end of its own hold as another holder would count a granted claim: in its usage, which the recount needs, but not in the pool or in the wallet's tally.
- If holders report more ends than the open span has holds, those holds stay held until the recount, and the pool gives up what their ends had freed. Their work counts.

Both apply only where every earlier release threw. Of 6,000 such histories none stopped. In three, home's leader threw at a transfer total that had gone back, which only replaces it, and ends with the upgrade.

**Tests.** `RecountTest.soDoesOneWhoseHoldEndedTwiceInFormat8` and `evenIfHomeHadAHoldInTheSameSpan`, `SurvivingKeysTest.oneThatWentBackInFormat8IsCountedAgainAfterTheUpgrade`, and `testing/fixed-faults/range-that-a-vouch-stopped-stays-stopped.py`.
