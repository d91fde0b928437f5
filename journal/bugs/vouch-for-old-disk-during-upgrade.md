# During an upgrade, `vouch` believes an old disk that an upgraded peer has seen with more (open)

**Found by** a model, a tester of the fixes.

**How it showed.** Two of three nodes ran 0.5.0. One came back on an old copy beside a lost third. `status` advised a `vouch`, and 24 of 48 confirmed keys were gone, as they would be on 0.4.0. With all three upgraded, the ranges waited.

**Cause.** Read in the code: `PeerTransport` allows `DISK_WORD` only once format 5 is in use, so two upgraded nodes do not witness each other's disks before that.

**Left to try.** Send the words to each peer that reads format 5. What a witness remembers is stored in records of format 5, which would end the way back to 0.4.0, so until then it could only be kept in memory.
The seal's expiry and a pair's claims wait for format 5 too, and have not been tried in a mixed cluster.

**Test.** The case `vouch-for-old-disk-during-upgrade`, which is expected to fail.
