# A second old disk waits as a rival after its node rejoined

**Found by** the simulation, in seed 66206126 at `395dbc8d`, with only disk, move and crash faults.

**How it shows.** A replaced node rejoins on one old copy of its disk, and then gets another. It stays unready, and waits for a choice between folders. The other replicas go on deciding.

**Cause.** Its peers dropped its former runs when it was added again. So none knows the second copy's last run, and all know a run that it has bypassed.
`ForkWatch.unconfirmedRun` keeps a trial's folder out on just those signs. No fix was tried, since a looser rule could lose charges.

**Test.** `OldDiskIsNoTrialTest.aLaterCopyGoesOnAfterItsNodeRejoinedOnAnEarlierOne`.

**It can be worse.** Once the other replicas have restarted too, the range stops, as in [two later seeds](../last-seeds.md).

**Since 0.6.0,** [histories are compared exactly](../histories.md), and the stamps are gone. The test now demands that the disk goes on.
