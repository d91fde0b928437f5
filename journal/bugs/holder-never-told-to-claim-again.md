# A holder's waiting commits were never told to claim again

- **Found by** the simulation, in a [spell of scarcity](../simulation.md#scarcity): 1 of its first 1,000 seeds.
- **How it showed:** Commits above their holds waited for a census in two ranges of a split workspace, and the leaders changed. A minute after the fault had ended none was settled, and calls on their keys got `busy` or `unknown`. Nothing was lost.
- **Cause:** Home tells a holder once when to claim again, and only its leader knows whom to tell. A holder that is left out asks, but is told only at an instant when home awaits no census. Home's own commit waited for an older one at that holder, and asked for a new census whenever one had ended.
- **Fix:** A holder claims again by itself a second after it was last put off, and later over slow links.
- **A fix that was dropped:** Home noted every holder that asks. That mended the seed, but a holder that answers a census every 40 ms may never ask.
- **Cost:** While a holder is silent, each waiting commit elsewhere is claimed once a second.
- **Tests:** `ManyWaitingCommitsTest.aHolderThatIsNotToldToClaimAgainDoesSoByItself`, and the spell. It was not staged on real processes.
