# Waiting commits waited for one that had no place

- **Found by** a model, testing the core.
- **How it showed:** A split workspace was at its limit, and its home had no majority for 30 s while 20,000 commits above their holds reached another range. Afterwards most were never settled, usage could not be read, and `status` said healthy. A restart did not help.
- **Cause:** Work waits for the holds that were overdue when it began to wait, and only a [kept commit](waiting-commit-lost-with-its-leader.md) may end its hold. A leader took up 8,192 kept commits in key order, and all of them waited for one outside. Pursued records shared those places.
- **Fix:** The ledger keeps each commit with the time since which it has waited, which is never after its hold's expiry. So a commit waits only for older ones, and the oldest for none. Each sweep takes up the 2,000 oldest of each workspace, whatever else is pursued. A resend that only waits no longer counts as a commit at work, so its own way of taking one up is gone.
- **Rejected:** A place for the one earliest commit, which would settle one commit a census. Ordering by expiry, which needs no stored time: a resumed commit then waits since its expiry, and each census gets only 250 ms of expiries further.
- **Other bounds,** from reading: claims get a verdict and so leave their place, and the 10,000 that a workspace may pursue leave 6,000 of the pending claims to the ends of other holds. Parked requests and census readers time out. The sweeper's places go only to holds that wait for no other hold.
- **A wrong guess:** that a workspace whose other ranges are down can delay a neighbour in the range, since two bounds are a range's: the sweeper's places, and the soonest expiry that a holder with more than 512 overdue holds reports. But a split workspace has no neighbour. `SplitPoints.spread` cuts at both of its edges, and `Splitter` makes those cuts first. On three processes, after splits into 2, 4 and 5, each of the 9 slices lay within its workspace, and none of 3,000 other names fell into one. Splits for load or size were only read.
- **Cost:** One more number for each waiting commit in images, and 220 bytes of heap counted for it.
- **Tests:** `ManyWaitingCommitsTest`, whose three cases fail without the fix. The places follow `expiringAtOnce`, which is 1 or 4 in two thirds of the simulation's seeds. Faults at random times never met it. [A staged spell](../simulation.md#scarcity) does, as the planted bug `commits-resume-in-key-order`.
