# Status said that every range decided while damaged records stopped some

**Found by** a model that tried on three processes a wait that [the simulation had shown](../bugs-found.md) (seed 43070550).

**How it showed.** node0 had damaged key records, node1 was dead, and node2 needed snapshots. Eight of 24 workspaces got no decision. In 26 of 40 reads `status` said
"degraded, but every range decides". The others blamed an election, and none named node1.

**Cause.** node0 has the best log, so it wins each election, finds that it cannot send the snapshot, and resigns. Most of the time the range seemed led.

**Fix.** A replica that resigns for that reason reports itself leaderless until something commits. `status` then names the dead node, and says to start it or to salvage.

**What remains.** The wait. Two of three replicas are faulty, and only the dead one has all the keys. A snapshot that passed for whole would let node2 decide the lost keys again, so no `vouch` can end it.
One that carried its gaps along could serve the other keys. That needs a new format, and was not tried.

The mark of a once-damaged folder also stays, [by design](../vouch.md#remembering-damage). It [no longer counts](old-damage-counts-after-missed-split.md) for ranges that are younger than the repair.

Before the release a model ran both tests below again. The range waits, names the dead node, and goes on when that returns. With snapshots as they are, nothing else is safe.

**Tests.** `LyingDiskTest.aReplicaThatKeepsWinningButCannotCommitSaysThatItWaitsUntilTheThirdReturns`, `DiagnosisTest.aRangeWhoseBestReplicaHasDamagedRecordsWaitsForTheOneThatIsDown`.
