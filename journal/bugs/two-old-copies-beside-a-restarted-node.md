# Two old copies went on beside a node that had only restarted

**Found by** a model that tested recovery on real processes.

**How it showed.** Two nodes decided while the third was cut off, and then started on earlier copies. Both logged "an old copy". Since the third's process had restarted, the cluster was `healthy`, and 24 of 24 charges were gone.

**Cause.** A majority of old disks may go on if all folders could be snapshots of different instants. Whatever a witness had from its disk counted as possibly a snapshot's, even when its boot note proved otherwise.

**Fix.** A witness stores its lineage with each mark, so it is as good after a restart by its note as before.
The same kind of loss needed no restart at all, if only the copies' own notes showed their age. So a node that is found old now also asks whether any peer has remembered it without a break. If one has, not all folders were put back.

A set of snapshots still starts. If most of a range's disks are then known to be old, the range [marks the loss](vouch-leaves-no-mark.md).

**Cost.** The lineage is stored from format 7 on, in a field that was 0.

**Test.** In `OldFolderTest`: `aWitnessThatResumesByItsBootNoteStopsTwoOldCopies`, `twoCopiesThatTheirNotesShowToBeOldWaitBesideANodeThatNeverStopped` and `snapshotsOfAllNodesStartAndRefuseTheKeysThatTheyLack`.
