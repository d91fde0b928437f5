# During an upgrade, `vouch` believed an old disk that an upgraded peer had seen with more

**Found by** a model, a tester of the fixes.

**How it showed.** Two of three nodes ran 0.5.0. One came back on an old copy beside a lost third. `status` advised a `vouch`, and 24 of 48 confirmed keys were gone, as they would be on 0.4.0. With all three upgraded, the ranges waited.

**Cause.** `DISK_WORD` was sent only once format 5 was in use, so two upgraded nodes did not witness each other's disks before that.

**Fix.** A node sends words to each peer whose last greeting says that it reads format 5 (`Peers.reads`), and waits for no word from one that has gone back.
What it hears, and the verdict that its own disk is old, are stored at once. Both records begin as the repair of a group that does not exist, and 0.4.0 reads no further. It also ignores the end of a checkpoint. So the way back stays open.

**Not taken.**
- Keeping the marks in memory until format 5. An upgrade restarts every node, and a power cut is the likeliest time for an old disk.
- The format in the address book's `Member`. A node that went back on an old disk has a lower revision, so gossip would keep raising it, and 0.4.0 drops a whole frame for one unknown topic.
- Stamps of runs before format 5. A checkpoint by 0.4.0 drops them, and a sound disk would then look like a trial's.

**Cost.** 9 more bytes in each of those records. Words flow from the second upgraded node on.

**What is left.** A node of 0.4.0 sends no word and hears none, which is [a disk with no witness](old-disk-with-no-witness.md).

**Test.** `VouchTest.twoUpgradedNodesWitnessEachOtherBeforeTheLastIsUpgraded`, `aWitnessKeepsItsMemoryBeforeTheLastNodeIsUpgraded` and `aNodeDoesNotWaitForTheWordOfPeersThatHaveGoneBack`. The upgrade test takes a node back.
On processes, the former known-issues case now leaves all 48 keys out of reach and none gone.
