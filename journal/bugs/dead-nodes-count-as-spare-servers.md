# Dead and drained nodes counted as spare servers

**Found by** a model, by reading and then in `BusyFleet`. No release had it, and it has not been shown on real processes.

**How it showed.** Among six nodes, a workspace was split eight ways with `--servers 5`. One node turned dear and rightly gave up its slices. When another then died or was drained, only four led the workspace 45 s later.

**Cause.** A dear node refuses slices while enough others remain for the operator's number. It took the count of all members, less the unfit nodes that it knew. But it knows no load of a dead or drained node, so those counted as fit.

**Fix.** The directory tells how many nodes are up and can lead, and the count begins from that. A directory of release 0.8.0 tells none, so no dear node is spared then.

**Cost.** One more field in the reply to a node's report.

**Test.** `FullFleetTest.orWithOneThatWasSparedUntilAnotherLeft`.
