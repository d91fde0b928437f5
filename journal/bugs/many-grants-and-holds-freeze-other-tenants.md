# One workspace's grants and expiring holds stalled all others

**Found by** a model that tested three real nodes with no fault. A workspace had 4,000 grants with a charge after each, opened 4,000 holds, and got one more grant. When the holds expired, another workspace's charge waited 34 s, and ranges lost their leaders. With 990 credits and 10,000 holds it waited 4.6 s. No answer was wrong.

**Cause.** A hold from before the last grant ends in a closed span, so the wallet counts it alone. Each such end built several sorted maps of all sources, and added up all spans many times over. The leader logged 2,000 ends at once, and every replica applied them on its decision thread.

**Fix.** Each tab keeps the sums of its spans. The sources are a sorted list, and room is added up in one pass that builds nothing. An end still visits every grant, so a leader also limits how many of one workspace's expiries are in its log at once: 250 beside 1,000 grants, and 25 beside 10,000.
Copying the maps more cheaply was tried first, and left the cost as a multiple of the grants.

**Measured.** With the cheaper wallet alone, the two runs' slowest charges took 0.4 s and 1.0 s.

**Cost.** A tab takes about 120 bytes more. Commits, releases and refunds that callers send are not paced, and each still visits every grant.

**Test.** `ManyGrantsTest`, and `WalletLawsTest` compares the sums with the spans after every random step.
