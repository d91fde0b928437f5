# Three wrong figures after a restore

Three seeds failed their check of restored usage. Each was the product's fault.

## An overrun took the room of later charges

Seed 72024582 at `7c3bbfcf`: a member had `used` 5 of a limit of 4.

The seed's limit had been deleted and put again, and the restore had accepted guesses, so those were the suspects. Neither was needed.
A subject's lines are billed one by one, in order of time, and a commit has the time of its hold. An overrun without a logged shortfall thus took all the room.
A charge that had come while the hold was open then had to count as used too. A workspace's own limits never had this fault, since they are worked out from sums.

Sums would not do for a subject, whose size may change between two lines. So the restore remembers how much of a counter's usage it has only presumed, and work that is known to have fitted displaces that into overage.
Test: `RestoreSubjectsTest.anOverrunLeavesRoomForTheChargesThatCameWhileItWasHeld`.

## A guess raised a limit

Seed 72027252 at `80a7edf2`: a subject had `used` over a thousand times its limit.

A charge had raced the PUT that replaced its limit. The restore named both periods as undetermined, was told to guess, and chose the new limit. It then reasoned that an allowed charge must have fitted.
That holds only for the limit that it really met. Work that raced a limit's coming or going is now used only as far as there is room.
A deleted limit's old size also gave room to such work, and no longer does. Test: `RestoreSubjectsTest.aChargeThatIsOnlyGuessedToHaveMetALimitDoesNotRaiseIt`.

## A window lacked the keys of the backup's own seconds

Seed 72025334 at `2c47a459`: a sliding limit read 0 beside a restored key of 14.

A split workspace's window is kept at home, and home is copied before its holders and again after them. The restore took the window from the first image, so it lacked the work that came in between, and admitted that much too much.

| Option | Verdict |
|---|---|
| The first image, plus the restored keys that are newer | A key has its holder's time and not that of home's verdict, so a key near the edge could still be missed |
| **The last image** | **Chosen.** It lacks nothing. It may count work whose key missed the backup, and count it again for its logged line. That denies too much for one period at most, and bills nothing |

Test: `RestoreWindowsTest`.
