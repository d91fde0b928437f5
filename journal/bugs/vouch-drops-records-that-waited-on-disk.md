# A vouch dropped the records that waited on a node's disk

**Found by** a model that tested [stored follow-ups](gate-drops-records-for-want-of-room.md) together with [a vouch's mark](vouch-leaves-no-mark.md). No release had both.

**How it showed.** A node took 6,000 of Envoy's records during an outage. After a vouch that lost nothing, the 1,904 on disk got `too_old` and were given up.

**Cause.** Every record that was read from a file got a `first_sent_at`, and a range refuses an unknown key that was first sent before a vouch.

**Fix.** A stored record gets that time only if it may have been billed. Its file says whether an attempt was in doubt. A file is renamed before its calls are sent, so a later run doubts them all, and a node sends nothing after it has stored its calls at a stop. A record over an hour old also gets the time, since a copy of the disk can bring its file back. Going by age alone would have resent a young record that was billed and whose key was lost.

**Cost.** One rename and one sync for each file. The records that get the time are still given up after a vouch, and logged. In the same outage, that was 1 of the 6,000.

**Test.** `GateTest.aStoredRecordHasNoAgeUntilItMayHaveBeenBilled`.
