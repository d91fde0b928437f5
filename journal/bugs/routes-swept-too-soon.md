# An outage just after a founding was reported with too few nodes

**Found by** `OutageReportTest`, once [founders were admitted one after another](founding-wedged-by-one-lost-disk.md).

**How it showed.** The directory was lost 15 s after 20 nodes had founded. In 5 seeds of 30, a survivor counted 19 or 17 nodes, marked as partial.

**Cause.** A node fetches all routes with its second report, and then with every tenth. That early, the directory could lack ranges, or a founder that its ranges already named.

**Fix.** A node whose routes have a gap, or name a node that it does not know, fetches them again with each report. All 30 seeds now count 20.

**Cost.** One page for each report while that lasts, in clusters of up to 512 ranges.

**Test.** `OutageReportTest.everySurvivorCountsTheWholeOutageThoughTheDirectoryIsLostToo`, unchanged.
