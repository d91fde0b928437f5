# A split workspace's grant can take minutes beside a far node

This bug is open.

**Found by** the simulation, in seed 5646 of `6a9e7859` and seed 105389 of `21438b6c`, both with `--lanes 0.4`.

**How it shows.** One node is dead, and a needed one is 2 or 3 s away. Grants, changes and reads of a split workspace with credit get `busy` for over a minute. In the second seed the first of them was answered after 103 s, and all else was right.

**Cause.** Such a call waits for a census that finds no overdue hold, and a census takes up to five round trips. Holds from before a grant [end in order](../due-order.md), by claims that home puts off until a census shows that no earlier one is left.
With eight ranges and a round trip of 3 s, a grant took 63 s with no holds, and 92 s behind 16 expired ones. If the link had only just turned slow, it took up to 115 s.

**Tried.** Fewer ends need that order since the first seed, and [waits grow sooner](bursts-keep-waits-short.md). The figures above were taken with both. Since a census takes one round trip less and [ends are merged](../stalls.md#overdue-ends-are-merged-in-one-round), the test's grant takes 70 s. The steps themselves must become fewer still, and giving up the order would change bills.

**Test.** `SlowExpiriesTest.inEightItTakesNoMore`, which is expected to fail.

Seed 1799539269 of `80c6d829` is the same bug. Its reads waited for four minutes, since the simulation lets only one hold of a range expire at a time. With the usual 2,000 they still waited for over two, as the ends took about 20 s each.

## Where the round trips go

A model traced the test's grant, which takes 22 round trips against a goal of 13. A census takes three: the holder confirms its time, passes its log, and a far holder's answer travels.

| Round trips | Step |
|--:|---|
| 3 | A census finds overdue holds. Their claims are put off, since the budget is not gathered |
| 4 | A census gathers and counts, and home logs the count |
| 3 | A census recalls the ends |
| 3 | Home judges them in two runs, while a census still finds them overdue |
| 3 | A census finds none |
| 6 | Home logs the grant, each holder adopts it and passes its log again, and home logs that all have |

The announcement and one clean census alone take nine. So 13 needs the ends to be judged and copied inside the first census, which is another protocol. Nothing smaller was built.

Seed 1799623094 of `f4b920cc7` is this bug too, at a round trip of 2.6 s. Home answered each read, but after 8 to 25 s. That varied too much for the forwarder, which allows twice the last late answer, to hear one in time.
