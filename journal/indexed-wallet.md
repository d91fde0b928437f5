# A wallet whose calls pass spent grants by

## The problem

Each top-up adds a source and a span, and every call walked both lists several times. A lifetime limit has no period's end to drop them. [An allowance](bounded-entries.md) protected the neighbours, but the workspace's own calls grew with its age, and its grants ended in `busy`.

## What changed

**The same bytes in less work,** for every format. No index is stored.

| A call walked | Now |
|---|---|
| All sources, to deal the open span or sum the room | `Sources` keeps those that have something left, and their sums. |
| All sources, for a key, the next expiry or the footprint | A map, a set of live credit, and counters |
| All spans, for debts, holds and empty ones | `SpanTotals` keeps a set of each. |
| All later spans, for each source that a hold frees | `Spans` is a tournament tree that finds the last live payer in any run of spans. Each source knows the spans that drew on it. |

An index by payer was the first idea. A freed promotion would have had to skip every lasting top-up of earlier spans, which is the prepaid customer's usual case.

**From format 9.**

- `SpentGrants` sums up a lifetime limit's spent credits beyond the last 1,000, once their spans are folded. It summed plain grants too at first, but a resend of one then counted twice. A raise gives the sum back, so no amount is lost. Forgetting them had been tried, and gave back less.
- A fold still visits everything. So the leader logs one only after a large wallet has grown by a sixteenth, or when a grant finds no memory.
- A key's call is charged to the allowance by the spans that have holds, and not by all grants.

## Checks

The wallet of 0.8.0 and this one gave the same bytes, statements and lists after every step of 2,000 random histories of 150 steps. Half were prepaid, with many grants, take-backs and long holds.

## Costs, and what remains

- The estimate of a source's memory rose from 200 to 440 bytes, and a span's from 240 to 360.
- A resend of a lifetime limit's grant counts anew once 1,000 later ones are spent and its key's record has gone. Other limits always had that bound.
- Spent credits with different expiries are not summed up, since a raise must give each back with its own. They stay until they expire.
- A period that is not current still sums its spans for each call, until its holds end. A soft limit's grant visits the grants that have something left.

## Spent credits whose expiries differ

A raise of a lifetime limit gives back each spent credit with its own expiry, so an exact answer needs an amount for each distinct expiry that is still ahead.
Summing them by the day or month would bound that. But the earliest expiry takes credit from the customer, and the latest lets expired credit pay. A refused grant is the lesser harm, so they stay, and a test of `BoundedEntriesTest` is expected to fail.
