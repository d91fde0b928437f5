# A restore dropped a grant, made one twice, or gave it to another limit

**Found by** a model, as leads from reading the code. All three were real.

| The log had | The restore | Now |
|---|---|---|
| A key that was used again once its period was dropped, without `period_start` | Took it for a resend | Names the period |
| The start of a lifetime over a day old, in whole seconds, for a grant that the backup has | Took it for another period, so for a new grant | A lifetime never forgets a key, and starts within a second are the same |
| The same start, on a whole minute, after a limit by the minute was replaced | Gave the grant to that limit | Another limit is tried only if the grant raced the lifetime's PUT |

**Cause.** Starts were compared exactly, and a key was taken as forgotten a day after its period began. `KnownGrant` now says how long each is surely kept, also where only the backup's record of the key is left.

**Test.** `RestoreGrantsTest`.
