# A new node joined a cluster that an adoption had ended

**Found by** the simulation's seed 1799601164 at `9106b1f8`, and traced by a model.

**How it showed.** A new node never got ready, and its peers dropped its frames as another cluster's.

**Cause.** One of its seeds had been started on a folder from before an `adopt`. That seed admitted it under the old cluster's id, and an admission is kept for good.

**Fix.** A node that has heard no member since its start does not answer an applicant with a new name, which then asks another seed. One that replaces a known member is still admitted, since no other member may be left to hear.

**Not taken.** Admitting only once the directory has answered would keep a replacement out while the directory has no leader. An answer that says to wait would hold the applicant at that seed.

**Cost.** A node with a new name cannot join while only one member runs. It could do nothing there.

**Test.** `LeftBehindTest.aFolderFromBeforeAnAdoptionLetsNoNewNodeIntoItsCluster`.
