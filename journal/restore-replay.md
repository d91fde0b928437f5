# A restore that runs the ledger

Restore had its own copy of the ledger's arithmetic, which missed parts of 0.6.0 and could not follow the wallets. It now makes logged calls again on a real `Ledger`.
`CreditReplay`, `Takeovers`, `PeriodLimit`, `FallingCut`, `AlertReplay` and `CounterLog` are deleted.

Steps 3 to 6 below are those of 0.7.0. [Exact, or named](exact-or-named.md) says what replaced them.

## The design

1. `MergedAccount` makes one unsplit account as of home's last image. Where that image's wallet has counted other calls than the holders' images have, `Restatement` brings it into line.
2. `Events` lists the later changes and refunds, each with the times that its line allows.
3. A log does not say when a hold ended, nor what a committed one held. Each `Guess` fills that in one way, and a `Trial` runs it on a `SoleLedger`.
4. A trial may contradict a logged answer or reading. `Schedule` then narrows the guess and runs it again, up to eight times.
5. `MixedGuesses` adds guesses in which each hold has an end and a size of its own.
6. `LedgerReplay` keeps the trial that fits best, and names each period that an equally good one bills differently.

Each call is made on one limit at a time, and never judged again. Sending whole requests would have been simpler, but a charge that is dated a little off would be denied, or meet other limits.
The order of changes, the records of keys and the windows are still worked out beside the ledger.

## What went wrong on the way

- Dropping a guess that contradicts a reading hid real doubts, since a milder guess could still fit. Six of 38 seeds showed that with wallets. Hence the narrowing, and a guess that ends below the allowed work still names its period.
- With wallets, a reading's `limit` no longer says what was held at a cut, because it includes unspent grants. So more periods are named: any hold before a cut that left a grant.
- Only pooled work opened periods. A subject's period was then placed by the new cluster's zone rules, and read as empty. Simulation seed 12 found it.
- A grant in the millisecond of its limit's PUT, or just before a replacement that only a holder had, met no limit.
- A limit for each subject that returns to an earlier anchor became a new limit, while the restore still looked limits up by their fields in the last set. `RestoredCustomersTest` seeds 3 and 8 crashed on that.

The guesses are [a sample of the orders](bugs/restore-tries-only-extreme-orders.md). Another order can give a bill that none of them does, which is then not named.

## Measured

`RestoredCustomersTest` ran twice, on 5,000 workspaces each time. On seeds 1000 to 1199, 21 workspaces failed. After fixes to the product and the test, only `w1176-1` did, with an extra alert.
Seeds 2000 to 2199 were fresh. The restore named 137 workspaces, and these nine failed. 

| Workspaces | What differs |
|---|---|
| `w2132-20` | The versions of its limit and settings, after a scheduled plan and two grants |
| `w2066-20`, `w2143-9` | The `limit` of a period that a new anchor or a replacement ended. Usage and overage are right |
| `w2087-17`, `w2090-11` | An extra alert |
| `w2023-17`, `w2055-18`, `w2066-23` | An empty row is there or not |
| `w2017-3` | It is named, though the test saw no race |

The versions came from a [denied first call](bugs/restore-lacks-what-no-log-has.md), and the empty rows from a first hold that the test had left out of its log. So did seeds 15 and 39.
The `limit`, the alert and the named workspace were faults of [a replaced period](bugs/restore-lowers-replaced-limit.md), [an alert's id](bugs/restore-repeats-threshold-after-denial.md) and [a pending change](bugs/restore-misreads-calls-near-readings.md). Seeds 2090 and 2143 no longer failed when we came to trace them.

Of 5,000 workspaces on seeds 4000 to 4199, the restore named 87, and three failed. Two are fixed. `w4059-2` still lacks an empty row, because its PUT raced the end of that period.

Seeds from 100,000 have busy customers, with overlapping holds, more credit and twice the steps. They found much more for each workspace. The restore names about one in eight of them, mostly because no line has a hold's end or size.
