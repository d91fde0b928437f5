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

Overage is a plain counter in each range, summed by the census that a read takes anyway. It is never moved or divided.

## Overage is a debt

In 0.2.0 overage stayed for ever. Ten streams held 1,000 each of 10,000; one used 4,000 and the others 100. The customer, at 49% of the
limit, was shown 3,000 of overage, and could still spend 8,100. Every judge agreed, since each had been written from the same rule.

The figures should follow from three numbers: `used` is the lesser of the work and `limit - held`. The question was who knows them in a split workspace.
These options were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Work that out in each read, and subtract overage in each admission | A holder does not know the others' overage. A census may also miss a hold and see the overage that it caused, and then `used` falls in the next read. |
| Count overage at home, and turn it into usage there | The work and its key would lie in two ranges. A backup could have one without the other. |
| Let a holder go on making overage alone, on a usage proof | After a raise, home would spend room that a holder's overage had already taken. It would have to hold back each raise until a census. |
| **The counters stay, and home keeps their sum as a debt, which it repays from `free`** | Chosen. `free` still means what fits, so admission, allotments, cuts and the judging of claims are unchanged. A commit gains one comparison for each limit. |

The price is that a record on a used-up limit of a split workspace is now a claim: two log writes and a round trip, where it was one write. That has not been timed.

- **Apply gathers a budget in debt, and refuses to scatter it.** A leader's choice would not do: its command to scatter may lie in the log behind the verdict that makes the debt.
- **One command upgrades a range.** Marking each commit, record and verdict would have left stored overage to be found in every admission. The command visits
  the range's accounts once.
- **Stored `final` periods change too.** Their `used + overage` does not, and their overage was wrong.
- **What the holders stored under 0.2.0 is found by a census**, which home's leader takes unasked. Until it ends, normally within a second of the upgrade, the old rule may still admit.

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

Since overage became a debt, no judge bounds `used` from the answers alone. They bound overage by the work and holds beyond the limit, and by the work alone
once a period is final. An admission must fit beside all overage that was answered before it was sent.
