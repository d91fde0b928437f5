# `Retry-After` ignored credit, rollover and a scheduled change

**Found by** a model that tested 0.6.0 on real processes. Customers with credit or rollover were told that no wait helps, and were allowed a minute later. One with a scheduled downgrade was told to come back, and was denied again.

**Cause.** The server forecast the room from a read of usage, whose `next_limit` is only the size.

**Fix.** Home answers a new kind of read with the room at each coming event (`RoomOutlook`). It copies each wallet, ends its holds, and gives it the expiries, the periods' ends and the waiting change. So the code that decides also works out the amounts. The server picks the first instant at which every limit has room. If home still runs 0.6.0, the server reads the plain usage instead.

**Rejected.** The server could have read the grants and the plan and added them up, but that would have been a second set of rules.

**A mistake on the way.** The first version stopped looking ahead at a waiting change even if that left the limit alone. The test found this in 22 of 600 histories.

**Limits.** The advice can be too early in three cases. Home looks 32 events ahead, and then advises asking again. It advises the same at a change of a sliding, concurrent or per-subject limit. And it assumes that open holds end before the next period begins.

**Cost.** Such a read copies the workspace's wallets. Its time was not measured.

**Tests.** `RoomOutlookTest` compares the forecast with what an idle workspace then has. `DenialWaitsTest.goesByTheRoomThatHomeForesees` covers the server.
