# A split told streams to stop on a nearly empty limit

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** About 600 of 200,000 reports got `"grown": false` during a live split, with nearly all of the limit free. Handovers of leadership did the same.

**Cause.** A report stores its totals first, and grows its hold in a second command. After the first step it may not say `busy`, so every way of giving up sent the answer that had been prepared before the growth was tried. That passed "could not decide" off as a verdict.

Reading the other paths found a second case. The sole holder of a workspace judged growth without asking whether expired holds still counted, which a denial always asks.

**Fix.** `"grown": false` is sent only on the verdict `NOT_GROWN`. Every other end is `unknown`, which nodes and clients resend, and a report is safe to resend. Growth now carries the same proof as an admission. No logged command changed.

**Not taken.** Starting the attempt over inside the node would spare a round trip. But the new attempt would not know that the totals were stored, and could answer `moving`.

**Cost.** A report whose growth meets a split or a silent holder takes another attempt.

**Tests.** Three cases in `ReportTest`: a split between the two commands, a silent holder, and a backlog of expired holds. An older case asserted the guess, and now asserts `unknown` and then the true refusal.

The audit judges each refused growth as it does a denial. The answer names no limit, so one of the hold's limits must have lacked the amount, unless a limit may have been put since.
My first rule forgot that a meter may have lost its last limit, where a reserve is refused too. Seed 8200104 with `--lanes 0.5` showed that.
