# Room for what cannot be refused

Three scripts ended nodes of 0.8.0 with legal calls. Each time something was admitted while it was small, and then grew by calls that are promised never to be refused for the heap. A model weighed these options, mostly by calculation.

## Rows

| Option | Why not |
|---|---|
| Refuse the charge that would lengthen a row | Charges of known subjects are never refused for the heap. |
| Reserve the greatest row | Two counters with the greatest amount, overage and refunds take 80 bytes. A subject with one limit would count 224 bytes, and 1 GiB would hold half a million, where the manual says a million. |
| Reserve by the limit's size | Records, overrides and refunds pass the size. |
| **Reserve half of the greatest row** | Chosen. It covers full use with ordinary amounts, and one limit counts what it did. The greatest amounts in every period take twice the budget at most, which is half of the heap. |

The reservation is a second figure beside the use, and peers tell each other both. With one figure, a cluster that 0.8.0 had filled with rate-limited users would have come out of its upgrade far over its budget. It would have refused every hold, split and snapshot, though its heap was half empty. So a node that has reserved more than it has refuses only what reserves more. It needs one last stop, at 9/8 of the budget in real use. At first that was 3/2, and a node that came back from 0.8.0 then refused every other workspace's holds.

That stop holds only on a node that has reserved over 5/4 of its budget, which admission never allows. At first it went by use and reservation together, and [others' holds set it off](bugs/others-holds-stop-a-known-users-charge.md).

## Subjects' alerts

| Option | Why not |
|---|---|
| **Drop at the bound, in apply** | Chosen. A nightly job that raises over 40,000 alerts in a range at once loses some, even with a healthy webhook. |
| Keep an untold mark in each counter, and raise the alerts later | It would neither drop nor slow. But a member's row does not have its subject's name, a counter by the minute is gone in two, and the ids go by the figures at the crossing. |
| Also slow the keys that would raise more | Built, and taken out. A slow receiver must delay no decision, and a job of 60,000 users got 6,135 through in a minute. |

## What the fuzzer checks

`CostLaws` weighs each range's objects with JOL, against its count. It compares an entry's steps with its commands and the visits that it charged. A `FuzzedCrowd` then admits nothing more, and goes on with calls that cannot be refused. The state must stay within what was counted by then.

A wrong guess: that the wallets' weight would do for a review. A watch takes about 3,000 steps, which is four times what that gave it.

## What stays unreserved

A member's row of 0.8.0 takes its subject's name at its next call, if its limit has `alert_at`. The row does not say how long that is. Reserving the longest would nearly quadruple what such rows count as, and refuse new subjects on nodes that have room. Leaving the name out would keep cuts from being told. So a test of `SubjectMemoryTest` is expected to fail.

No rule can fit a million subjects with a sliding limit into 1 GiB. A window in full use takes hundreds of bytes, which is more than the state's quarter of the heap has for each, and their charges may not be refused.
