# An only voter decided on a disk that it knew to be old

**Found by** a model that tested recovery on real processes.

**How it showed.** A single node started on an earlier copy of its folder without a reboot. It logged "an old copy", was `healthy` at once, and decided 24 of 24 keys again.
The same happened when a node of a grown cluster started on its lone folder from 0.5.0, and the operator ran the `init --existing` that `status` advised.

**Cause.** The boot note's verdict counted as weak, because snapshots of all nodes must be able to start. Weak evidence bars only going on without some member, and an only voter has none.
`init --existing` looked neither at that verdict nor at the seeds.

**Fix.** An only voter that is known to be old never ends its recovery, whoever vouches. `status` asks for the newest folder or a salvage.
`init --existing` is neither advised nor accepted for such a folder, or if the seeds name a third node.
We first refused any seed that the folder had never met. The upgrade check showed that this also refuses a sound pair from 0.1.0.

While it waits, the node leaves its boot note as it found it. Otherwise the newest folder, once put back, would lack what the old copy had logged, and be taken for old in turn.

**Options that we dropped.** Refusing to start is simpler, but a salvage needs a running node, and a reboot would forget the verdict.
A vouch that marks the gap would be shorter than a salvage, but it would be the one vouch that is sure to lose charges.

**Cost.** Rolling a single node back to a copy without a reboot now takes a salvage. A lone node of 0.5.0 whose seeds name two others needs its seeds corrected before `init --existing`.

**What no rule can tell.** After a reboot, a single node on an old copy has the same bytes and settings as one that lost its power at the moment of the copy.
The same holds for a lone folder from 0.5.0 that is started with its old seeds too. A pair that goes back to 0.5.0 and grows there runs none of this code while it grows.

**Test.** `OldFolderTest.aSingleNodeDecidesNothingOnAFolderThatItKnowsToBeOld` and `ClusterKindTest.noInitOpensAFolderThatItsNoteOrItsSeedsShowToBeOld`.
