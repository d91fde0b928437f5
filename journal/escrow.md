# Escrow

## The problem

One limit takes 80,000 requests a second and must stay exact. A key has to meet its record, so
requests are spread by key hash, and any of 32 ranges may be asked to spend the same budget. Asking
one owner for each request would put that owner back on every path.

Escrow still serves plentiful budget. The two-census proof that this page chose for the end of a budget has given way to [claims](claims.md).

## Options

| Method | What it gives | Why it is not enough alone |
|---|---|---|
| O'Neil's escrow | Uncommitted increments that never block each other | It is one site's concurrency control. We took one idea: a hold is debited when granted, so its commit needs no budget. |
| Demarcation | Sites work inside local limits that move; the giver tightens first | It assumes that messages arrive once. We took the order, debit before credit, so loss strands budget and never makes it. |
| Bounded counters | A growing total for each pair of sites | The pairs grow with the square of the sites, and a short site fails the request while budget sits elsewhere: a wrong denial. We took running totals merged by maximum, with home as one end of every pair. |
| Leased shares | No recall protocol | An expired share may have been spent. Budget is never taken back by timeout. |

A discrete-event model of `last-drop.json` (2 ms writes, 0.6 ms messages) compared the policies for
the end of the budget before any code was written:

| Policy | Worst-second p99, ms | `busy` | Wrong denials | Messages/s |
|---|--:|--:|--:|--:|
| Recall everything, deny on `limit - used - held` | over 15,000 | 30% | 0 | 25,000 |
| Equal shares with borrowing | 5,330 | 7.6% | 0 | 20,000 |
| Equal shares, two-census proof | 15.5 | 0 | 0 | 21,000 |
| Pool, deny when locally empty | 5.9 | 0 | 1.6 million | 113,000 |
| By demand, two-census proof | 15.5 | 0 | 0 | 21,000 |

The first fails because commits keep freeing a little budget, which is always in transit: no census
shows that a request cannot fit, yet it cannot be paid. The two-census proof counts everything
admitted since the request's first census, so the room can only shrink, and each request ends in a
payment or a proof. By demand beat equal shares when all traffic moved to one range (p99 2.1 ms
against 8) and for one request of 99% of the remainder (8.4 ms against 34).

## What building it changed

- **The pool is home's own free budget.** A workspace inside one range then has no escrow code on
  its path at all. Home's range is otherwise an ordinary holder that writes escrow messages to itself.
- **A split does not divide `held`.** Adding up 800,000 holds would stall the split. Each holder
  keeps running totals (admitted, freed, used, open holds) that stay with the parent, so a child
  that settles an inherited hold goes negative. Only sums over a tiling are ever used, and those
  equal what a true division would give.
- **Nobody acknowledges a transfer.** The plan was for the giver to repeat its total until it heard
  it back. But budget in transit matters only to someone who wants it, and whoever wants it asks:
  every report and every notice states the totals. That removed the retransmission state, and its
  recovery after an election.
- **Totals are unbounded integers.** With limits near 2^53, a thousand round trips overflow 64 bits,
  and a late escrow message would then look new. They are off the hot path, so `BigInteger` costs nothing.
- **A cut is a debt on the pool.** Home takes what the pool has, notes what is still owed, and runs
  one recalling census. Returns pay the debt first. When the census is complete the rest is
  forgiven, which is the point where `limit` stops at `used + held`.
- **Only a request that would fit makes budget scarce.** Otherwise one absurd request makes all
  holders return their budget.
- **A PUT carries a change id.** Without it, a delayed copy of an old PUT undoes a later cut that was
  already acknowledged.

## Found on the way

- A late unprompted report could displace a holder's census answer before home had credited what
  that answer returned. The cut would then stop too high. Found by rereading; the step that ends a cut
  now credits from the census's own answers.
- A notice for a child could reach a parent's leader that had committed the split but not applied it,
  and be credited there: budget from nothing. A holder now takes only escrow messages addressed to its own name.
- A deposed leader with an older plan crashed on a notice that named a newer limit. Notices now carry
  the plan's version.
- Only successful changes were remembered, so a late copy of a refused DELETE could delete a limit made
  since. These three were found by a model reading the code against the promises.

## Against equal shares, and against one counter

`last-drop.json` on 8 nodes and one 32-core EPYC VM, three runs each, cut to 26 s (22 s for one counter). Equal shares is
`experiments/equal-shares.patch`; one counter is `workloads/variants/last-drop-unsplit.json`. No run had a violation or a wrong denial.

| | By demand | Equal shares | One counter |
|---|--:|--:|--:|
| Median wait, ms | 25, 63, 31 | 173, 27, 28 | 5.4, 4.1, 4.7 |
| Worst second's p99, ms | 4,686, 9,830, 6,881 | 14,418, 6,390, 6,685 | 226, 257, 136 |
| `busy` answers, thousands | 942, 2,663, 1,736 | 2,529, 1,282, 1,758 | 26, 84, 22 |
| Undecided | 0 | 317, 0, 0 | 0 |
| CPU for a decision, µs | 156 to 166 | 162 to 167 | 130 to 135 |

**At this rate escrow did not pay at the last drop.** One thread can still decide 80,000 a second, and it denies with one write where 32
holders need two censuses. Escrow pays where one node is not enough: on four-core VMs the unsplit range was over capacity at this rate,
while a split limit reached a million a second. Demand and equal shares cannot be told apart here, as should have been expected: keys
are hashed, so equal ranges have equal demand. Demand stays for ranges of unequal width, and because it leaves a pool to draw on.

The model's 15 ms assumed that every write takes 2 ms. A census takes as long as the slowest of 32, so it runs at the tail of the write
latency and not its median. Starting the next census without waiting for home's write removed a write from each round, and made no
difference that the noise let us see.

## Again, without the stalls

Those seconds were mostly the stalls of [worst-second.md](worst-second.md), multiplied by retries. Without them the same protocol gave a worst
second of 31 ms and no `busy`. Nearly every denial takes exactly two censuses of about 4.5 ms, after most of one spent waiting to be covered,
and then its own write. So every delay in a turn is paid a dozen times. Escrow's entries now skip the limit on entries in flight, and a
node with parked requests takes its shortest turns; with a rehearsal that runs out of budget too, a 16-second cut gave 25 ms in the worst second and 15 to 18 later.
One counter gained as much, and still wins at this rate: 5.2 ms in its worst second, at 75 µs a decision against 104.

The collapse is still there, only further away. Commits `06b24b4` and `a614d71`, in turn on a VM whose host was overcommitted, gave worst seconds of over 15 s, 105 ms and 6.4 s, against 14.9 s, over 15 s and 4.4 s. The
host's load changed too much between runs to rank them. Holders park a bounded number of requests, so once a proof takes 100 ms they pass hardly more than arrives, and refusing the rest takes the CPU that would shorten it.
That is a reading of the code, not a trace.

## Denials that would have fitted

The audit can only bound from outside how many denials fitted at every instant, and its bound is 0. From inside, a holder can compare each denied amount
with what remained at every census of its wait. `experiments/denial-policies.patch` counts that, and has two rival policies. One run each
of the 16-second cut; the share is of a node's first 60,000 denials, while holds are still being freed quickly.

| Policy | Fitted at every census | Worst second's p99 | `busy` | Unspent |
|---|--:|--:|--:|--:|
| Two-census proof, as built | 97% | 25 ms | 0 | 729,000 |
| Also lend freed budget again at once, without waiting for a notice | 91 to 96% | 22 ms | 0 | 599,000 |
| Deny only what does not fit at some one census | 0 | 9,699 ms | 5.4 million | 102,000 |

We had expected the model's 27%. Commits free about 35 million units a second, so some 10,000 to 20,000 are always on their way to an older
request, and any one request of 1,400 would fit in that. They would not fit together: the budget is spent within milliseconds, by others. Lending at once shrinks
that stock but not below one request, since each of 32 holders keeps a remainder. The strict policy is exact and collapses. So the policy stays;
a workspace that needs every denial to be exact at an instant should be kept on one range, where it is by construction.
