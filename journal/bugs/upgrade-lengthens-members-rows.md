# The upgrade lengthened every member's row

**Found by** a model that tested 0.9.0 before it was released.

**How it showed.** Release 0.8.0 had admitted 109,000 members on 128 MB, under subjects with names of 250 bytes. One charge each on the new release took the state from 9 MB to 58 MB, and another workspace's reserve got `busy`.

**Cause.** From format 9 a member's row has its subject's name, for alerts that no call causes. An old row took it at its next call, and no room was reserved for that.

**Fix.** An old row takes the name only under a limit for each member that has `alert_at`.

**Cost.** If such a limit is put later, an old member whose subject has no row is told at its next call. Under such a limit the rows still grow, by 1.75 bytes for each byte of the name.

**Test.** `SubjectMemoryTest.theUpgradeLengthensNoRowOfAMemberWithoutAlerts`.
