# Beside a far voter, the first call is slow (open)

**Found by** the simulation, and by the test of [an earlier fix](far-voter-starves-reserves.md). It was listed as one issue, and is two.

## Reads that stayed `busy` for a minute: the simulation's own

With a far voter beside a dead one in every seed, 2 of 355 stalled so. A simulated node often has room for 2 or 8 attempts, and a read weighs 8, so it took one read or change at a time.
Each took 20 s, and the resends of one shut out the others. A real node has room for 256 at least. With that, none of 552 stalled so, and the slowest took 86 s for all its calls, not 149.
The product is unchanged. During a lasting delay, reads and changes now get that room.

## The first call: open

The first read after the fault, in 25 runs each:

| Round trip | Ranges | First read | Later calls |
|---|--:|---|---|
| 1.1 s | 4 | 11 to 29 s | 2 to 9 s |
| 3 s | 1 | 12 to 30 s | 6 to 7 s |
| 3 s | 4 | 31 to 75 s | 6 to 39 s |

A run of 75 s had three parts.

| Part | Cause | What a fix needs |
|---|---|---|
| 17 s of elections | A leader from before the delay offers its time, finds no witness in 1 s, and steps down | To go back to asking first within a term. Requests that began unconfirmed would then be stored unwitnessed, so Raft would have to know of them |
| 34 s for an answer that came too late | Home and the forwarder measure the delay by it | Word from the leader that it is at work, which the protocol lacks. [Waiting on pings](far-voter-starves-reserves.md) would let a stalled disk hold every caller |
| 24 s for the answer that counted | The census under way, and its own | Nothing |

Neither was tried. No answer is wrong meanwhile, and the first change would touch the rule that keeps a sleeper's time out of the log.

**Test.** `SlowLinksTest.expectedToFailTheFirstReadTakesTwoRoundTripsLikeAnyOther`.
