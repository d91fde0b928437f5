# A vouch dropped the records that waited on a node's disk

**Found by** a model that tested [stored follow-ups](gate-drops-records-for-want-of-room.md) together with [a vouch's mark](vouch-leaves-no-mark.md). No release had both.

**How it showed.** A node took 6,000 of Envoy's records during an outage. After a vouch that lost nothing, the 1,904 on disk got `too_old` and were given up.

**Cause.** Every record that was read from a file got a `first_sent_at`, and a range refuses an unknown key that was first sent before a vouch.

**Fix.** A stored record gets that time only if it may have been billed. Its file says whether an attempt was in doubt. A file is renamed before its calls are sent, so a later run doubts them all, and a node sends nothing after it has stored its calls at a stop. A record over an hour old also gets the time, since a copy of the disk can bring its file back. Going by age alone would have resent a young record that was billed and whose key was lost.

**Cost.** One rename and one sync for each file. The records that get the time are still given up after a vouch, and logged. In the same outage, that was 1 or 2 of the 6,000.

**Second fix.** Those were in doubt though no range could have decided them. By reading, an attempt had begun just before its call's deadline, so its refusal came too late to count. A record is now resent only in the first of its call's 2 s, and its follow-up does the rest. The script then billed all 6,000.

**Left.** A record that really may have been billed is still given up, and [no rule can take it](harmless-vouch-drops-finished-work.md). That includes all of a killed node's spare copies, since a copy is older than its record's last attempt: 100 of 100 in `vouch-drops-records-of-killed-node`.

**Tests.** `GateTest.aStoredRecordHasNoAgeUntilItMayHaveBeenBilled` and `noAttemptOfARecordBeginsTooLateToBeAnswered`.
