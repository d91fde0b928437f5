# A split workspace keeps no room for overruns

## The problem

A stream may report more than it holds, and then expire. Release 0.7.0 tried to bill that work before any later call, also when the stream lay in another range. So holders told home of their overruns, and home kept that room back.
Each fix of that bred another fault. A report on a range that was cut off was still overtaken. The kept room doubled with each new leader, outlived its stream, and stopped sliding limits. While a range was away, 0 of 40 charges that fitted were allowed.

## Why it cannot work

Take two histories in which a range is cut off from home. In one it gets a report beyond a hold, and in the other it does not. Home sees the same, so it must either refuse in both or allow in both.
Refusing means that no call is decided while any range is away, which is what escrow is there to avoid.

We tried to refute that. The range could answer such a report `unknown` until home had heard of it. But the caller then sends it again after the hold has expired, and it is billed behind the same calls. The overage is the same.

## The rule

Work beyond a hold has no claim on room until it is billed. That was already so while the hold is open, and a charge just before the expiry made the same overage.
From format 8, a call in a split workspace may go ahead of such a hold's end. An unsplit workspace keeps its strict order, since it knows its holds.

Letting all expired holds end in any order was tried too. It changed customers' credit by 100 in two stories, and broke seed 1938 of `DueOrderTest`.

## What is kept for format 7

Entries of format 7 must apply as they did, so `Format7Overruns` has those rules, and `Account.overruns` and `Command.Expect` stay. Everything on the leaders' side is gone, even while the cluster is in format 7.
A new holder tells nothing, which an old home takes for no overruns. A new home does not read what an old holder tells. It logs once that there are none, since nothing else would free the room that an old leader kept.

## What was measured

- 1,500 seeds of `DueOrderTest` give the same bills and balances with and without an outage, split and unsplit.
- Of 6,000 random histories with every ingredient, one differs from the reference. It is unsplit, and differed before.
- Of 6,000 without plans, anchors, deletions, take-backs and refunds, four differ, and each has an overrun in a split workspace. In two, a reserve right after an outage is allowed, as it would have been just before the expiry.
  In one, only an answer's `shortfall` is lower. In the last, a later hold ends first, so the overrun is paid by rollover and not by a grant, and the customer has 800 left either way.

So the rule does not only reorder calls. Which source pays for an overrun can depend on an outage, and the manual says so.

## A hold that overtakes an expiry of credit

A reserve that fits the period's size is allowed while the wallet has yet to end some credit. It then lies in the earlier span, and has set aside size where the reference sets aside credit. The list of grants differs while that hold is open, in an unsplit workspace too.
We tried to make that last, with eight stories that were each ended in seven ways: by a release, by commits below, at and above the hold, by its expiry, and across a period's end. All 56 agree with the reference once the hold has ended.

**Tests.** `EitherOrderTest` and `DueOrderTest`, and in `testing/fixed-faults` the cases `kept-room-grows-with-each-leader.py`, `ended-stream-keeps-room-while-range-is-away.py` and `charges-overtake-stream-while-third-range-is-away.py`.
