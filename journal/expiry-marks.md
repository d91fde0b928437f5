# Denying while holds expire far away

## The problem

On 24 servers, a workspace with a scarce month and long holds was split to 40 ranges. From then until the period ended, about 60% of its requests were decided, and almost none denied.

Home could deny only while it knew of every expiry up to 250 ms ago. It learned of one by a sweep, a claim, a verdict, a copy and then a whole census, which is about ten round trips.
From a round trip of 25 ms, its knowledge was always too old. Every denial became `AGAIN`, and the repeats tripled the claims.
`variants/scarce-far.json` shows this on three nodes with CPU to spare. There, home's knowledge was 283 to 311 ms old, and it said `AGAIN` 43,000 to 55,000 times a second.

## Options

The first four were prototypes on 0.5.0, run on 22 cores of a shared machine.

| Option | Undecided of 369,625, at 30 ms | Outcome |
|---|--:|---|
| 0.5.0 | 28,088; 77,649; 42,584 | |
| Marks: each batch of claims says before when all its holder's holds have ended | 0; 0; 0 | A p99 of 220 to 228 ms. It only moves the cliff |
| A smaller window of claims, and one verdict that denies all parked requests | 6,399 | Lost alone, and gained nothing beside marks. It is [in `experiments/`](../experiments/claim-window.patch) |
| Both | 0 | 39,097 undecided at 60 ms |
| A grace that grows with the round trip | | Not built. It would weaken the promise that an expired hold stops counting within a second |
| Home keeps a claim until the marks pass it | | Not built. Verdicts are in order, so one far holder would hold up everybody's allowances, and the ends of holds could wait behind claims that wait for them |
| **Marks, and each request is judged as of when it began to wait** | 0 at 30, 60 and 200 ms | Chosen |

P8 lets a denial count any hold that was open at some moment of the request. Commits and records already used that, so that expiries could not put them off for ever.
Now every request does. Its instant stays put while home's knowledge moves on, so the knowledge always gets there. A claim and a mark travel the same way, so with even delays it is there on the first try.
The 250 ms remain only as the part of the promised second that clocks leave over. They no longer bound any delay.

This removed the deadline in logged grounds, the separate grounds for work and for admissions (which cut each batch into about nine commands), and the flag that told all parked requests to claim again at once.

## What building it changed

- **A mark counts when its batch is submitted, not when it is judged.** Waiting for the verdicts is simpler, but costs a round trip, which is most of the grace at 200 ms.
  Home ignores a holder's marks while one of its ends may have been put off: if it lacked the period, or an earlier leader judged it.
- **The prototype used marks beside the pool as applied,** which may still lack the ends that they count on. That could have denied wrongly. Found by reading; only logged steps use marks now.
- **A mark never passes its holder's logged time.** One that named the next expiry would spare idle holders a census, but is false after a later reservation, a split or another round.
  So beside idle holders and far links, a denial can still take a second claim.
- **`ExpiryOutlook` stays.** It is what denies a large amount beside a holder that is silent, which no mark can do.

`testing/models/expiry.pml` checks the rule, and eight broken variants of it fail.

## The way down to five round trips

The floor is four round trips: the caller's, the holder's log, the way to home and back, and home's log. `bench` delays only what nodes send, so its floor is 3.5.
These are single runs at `--scale 0.15` on four shared cores, with callers that time out after 500 ms.

| Step | At 30 ms | At 200 ms |
|---|---|---|
| The rule, marks, and several batches under way | A p99 of 153 to 171 ms, but 627 in the second in which the delay began | 20,543 to 29,014 undecided |
| Entries spaced evenly, and waits that learn from the range's own log | Not run by itself | None undecided |

At 200 ms the rule alone did not help. Eight entries left within 10 ms and then none for a round trip, so marks came 400 to 540 ms late, against 360 afterwards.
And the waits grew only after two slow exchanges. By then most calls were being refused, and home, which saw few claims, scattered the budget again.

## Results

A 32-core EPYC VM that ran nothing else, with `--tls --jvm-option=-XX:ActiveProcessorCount=4`. The three delays ran side by side on ten cores each. Before is `62d9cf90`, run in turn with the new build;
its first run is from an earlier sitting. The new build also has other changes to the server's threads. All audits were clean.

| Round trip | Undecided before | Undecided after | p99 after, ms | In round trips | Median, ms |
|---|--:|--:|--:|--:|--:|
| 30 ms | 229,393; 240,721; 62,979 | 0 | 154; 145; 144 | 5.1; 4.8; 4.8 | 125 |
| 60 ms | 309,006; 306,536; 167,406 | 0 | 264; 256; 251 | 4.4; 4.3; 4.2 | 231 |
| 200 ms | 329,382; 341,104; 192,016 | 0 | 1,384; 774; 823 | 6.9; 3.9; 4.1 | 733 |

In two runs of three, the old build had collapsed while still cold, before the delay began. The 6.9 comes from the first two seconds of the delay; its other seconds had 750 to 831 ms.
At 200 ms the callers' timeout was 2 s. The file's 500 ms is below the floor, and its callers drop late answers, so most reads could never succeed.

## What is still slow

One run each, at `aa5c5458`, which has the rule but not the changes below.

| Worst second's p99, ms | Before | After | The neighbours', after |
|---|--:|--:|--:|
| `scarce-split` | 69 | 138, and 74 in the split's second | 20 |
| `scarce-hiccup` | 1,434 | 1,827 | 541 |
| `long-holds --scale 2 --nodes 8` | Not run | 10,813, with 19 undecided | 463 |

- **`scarce-split`** never collapsed on the test machine. A usual second has 40 ms, since a claim passes two logs, where a neighbour's call passes one and has 16. A split also waits for its range's claims.
- **`scarce-hiccup`** freezes a node for a second. Its ranges elect new leaders after about half a second, so even the neighbours miss the goal of 300 ms. The rule gained nothing here.
- **`long-holds`** fell over at second 6, before any hold had expired, so that is another fault. A smaller copy on starved cores showed four things, which were then changed together:

| Seen | Change |
|---|---|
| A claim was answered `unknown` at its caller's timeout. The resend then waited for the same claim, and was refused | It waits for its verdict, as any proposed call does |
| Whole batches were repeated every 40 ms to a home that was only slow | A repeat has 64 lines at most |
| By reading: a holder with a backlog sent one batch a turn | Full batches leave together |
| Home's leadership passed over all three nodes in two seconds. Its work for others is in no rate, so whoever had it probably looked slow | The balancer moves a home last |

On the starved cores the first three showed no gain; the compiler took a third of the CPU just as claims began. With all four, the first 26 s of `long-holds` had a worst second of 51 ms on the large machine, and 90 in the seconds that had collapsed.
That is one run, which ends before the split and the first expiry, and the build had other changes to placement too. Which change did it is not known.

## A wrong guess: the split that crawled

A split of `scarce-split` seemed to go from 12 ranges to 15 in 15 s. The suspect was the drain of pending claims, which puts a split off for 400 ms. A probe showed that no leader had even been asked.
`bench` sent admin calls only to nodes without a fault, and this workload delays all of them by 1 ms. It now asks the least harmed. Under the claims of `long-holds`, a split from 8 ranges to 32 took 1.1 s.
