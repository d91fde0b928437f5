# A vouch was taken for a folder that one lane knew to be old

**Found by** a model that tested recovery on real processes.

**How it showed.** A node with two lanes rebooted on a copy of its folder, beside a lost node. It logged that the folder was an old copy.
`status` still advised a vouch for the ranges of its other lane. That was accepted, and 11 of 24 confirmed charges were gone.

**Cause.** Each lane judged only its own files. A lane that was idle between the copy and the last word to its surviving peer shows no sign of age.

**Fix.** The age of a folder belongs to the node (`FolderAge`). Every lane acts on what any lane finds, and stores it. Two races had to be closed with it:

- A lane recovers with a peer only once every lane has heard what that peer's node remembers. Otherwise the idle lanes of two old copies could elect a leader first.
- No lane gives a peer a new mark until every lane has stored the verdict, since the new mark replaces the evidence.

**Cost.** If only one subfolder is old, the node's other lanes also refuse a vouch until they have recovered.

**Test.** `OldFolderTest.aFolderThatOneLaneKnowsToBeOldTakesNoVouchInAny`. In the simulation, half of the old and empty disks of a node with lanes are now one lane's folder alone.
