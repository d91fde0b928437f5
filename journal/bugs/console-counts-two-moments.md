# The console mixed two moments of an outage

**Found by** a run of the checks on a crowded machine: `outage.test.js` saw "2 of 5" above a table with only 2 nodes down.

**Cause.** The product's, by reading. The page asked for the totals and the list at once. Just after the directory loses its majority,
its leader still answers for a moment and counts the last dead node as up; a call that comes later finds no leader, and asks the nodes
themselves. So the list could be older than the totals.

**Fix.** The list is read after the totals, and the count of nodes that are up is never more than the list's. The test is unchanged.

**Cost.** One more round trip for each refresh.

**Test.** "counts the nodes that its list shows down" in `console.test.js`.
