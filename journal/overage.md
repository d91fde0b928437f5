# Overage

## The problem

A commit above its hold was charged as far as it fitted every limit, like a charge. So work that reserved 500
tokens and used 4,000, under 1,000 a minute and ten million a month, put 1,000 on the month's bill. The
other 3,000 were in one answer and nowhere else. A trial with a real gateway showed it. No test could have, since all
of them held usage to the answers.

## Options

| Option | Why not |
|---|---|
| Let `used` pass the limit | P5 and escrow's sum, `free + held + used = limit`, are what every denial's proof rests on. |
| Keep "all or none", and count the shortfall on every limit | The bill adds up, but a monthly limit with room shows overage, and work that a rate limit cut off never counts against it. |
| Take what is free in this range, and call the rest overage | It needs no census, but the figure then depends on where budget happened to lie. That is a wrong denial under another name. |
| **Each limit takes what fits it, by the same proof as a denial** | Chosen. A commit or record near the end of a budget waits for a census, and can get `busy`. |

Overage is a plain counter in each range, summed by the census that a read takes anyway. It is never moved
or divided, so escrow is unchanged. A record on a limit that the last census showed to be used up does not wait.

## Smaller choices

- **The answer goes by the tightest limit**, as before, so a key's record does not grow with the number of limits.
- **A version 1 commit replays by its old rule and adds no overage.** A version 1 image has none, and a replica that
  replayed the log must equal one that loaded the image.
- **A record has no finish-only form.** Its only effect would be to void work that was done.
- **No owner is an owner like any other.** If it matched every owner, an old caller and a new one could both run under one hold.
- **An idempotency key belongs to one limit**, as a grant's does. One event's id may then change several limits.

## What it cost the judges

A commit's answer no longer says what each of a meter's limits took. The first version of the simulation's judge allowed anything
between the answer and the work. Its own test, of a shortfall with budget left, then failed: the key's upper bound made its limit look full.
It now works out which limits can have been full, and holds the others to all of the work. The audit of `bench` and the history
check keep the wider bounds on `used` for such meters, and hold `used + overage` to the work exactly.
