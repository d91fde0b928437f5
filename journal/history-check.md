# Checking from outside

The simulation and the bench audit were written beside the product, and could share its readings of
the promises. [The history check](../tools/history-check/README.md) was written from the API's
description alone, before its author had seen the ledger or either judge.

## Why bounds, and no search

Searching for a legal order of 100,000 calls is out of reach, and P8 is no linearizability claim
anyway. A closing lookup tells what came of each key, so each effect has a known amount and a span of
time. Prefix sums over the spans bound every figure, and a history is checked in seconds.

The price is slack. A hold that expires counts for a second longer, so beside short holds the upper
bound is mostly above the limit, and excuses any denial. Hence some workspaces settle every hold,
callers look up what they left in doubt, and budget is added only once it has run out. Even so, on a
crowded machine only 5% and 24% of the denials in two runs had bounds within the limit. The report
prints that count.

## What it found

- **A late PUT undid later ones**, in the first run. Over HTTP a change had no identity. It now takes
  one from `Idempotency-Key`, which the command line and the HTTP clients send.
- **A node stayed unready for 90 s**, once, after returning to five nodes just as its repair began.
  Nine more long outages did not repeat it. The clue was that it took moves while unready, which
  ruled out Raft and the clock. A replica that heard of its removal before the node's first turn was
  dropped without telling the cluster layer, which waited for it for ever. A test that holds back the
  first turn shows the same symptom, and every drop is now reported.
- **`next_limit` passed through sizes that nobody had set** while a cut collected the next period's
  budget. The check was first loosened to allow that, which was wrong: the read was fixed, and the
  check again takes only the old size or the new.
- **The checker was wrong once.** A lifetime's `next_limit` includes the grants, which never lapse.

With three of the planted bugs in one build, a short run reported 233 wrong denials, 72 broken
finish-only answers and 120 lost keys.
