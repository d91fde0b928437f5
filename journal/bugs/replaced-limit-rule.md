# Each kind of change carried over another part of a limit

**Found by** several models, as testers of 0.6.0. The files that link here say how each case showed.

**Cause.** A limit with another anchor, zone or softness is a new limit. `Transition.continuedBy` chose its predecessor by which fields differed, and only among live limits of the whole workspace. Then only the usage moved.

**Fix.** From format 7, `ChangeRule` has one rule. A change continues the latest limit, deleted or not, with the same name, meter, `per`, `period` and `every`.

- What the size paid comes off the new size. What a plain grant paid no longer does.
- If the period's bounds stay, `GrantMove` moves what is unspent of plain grants, and the `AlertWatch` goes on. A grant's amount is the sum of its parts, so the arithmetic of caps did not change.
- A limit for each subject stores a `Successor`. A row folds its counter into the next one when it is used, and holds and refunds follow the same link.

**Rejected.** Turning plain grants into credit would have moved them with no new code. But they would then follow a later anchor too, and be spent in another order. Keeping a subject's counters apart, each less the others, would have let a bill depend on when the row was read.

**Cost.** A link takes about 15 bytes in the limit set. Speed was not measured. A limit keeps 40 links, which only matters if it is replaced and resumed in 40 periods without one reset.

**What this left.** A workspace's own limit took over one number at the instant of the change, which a later release or overrun did not alter. With [wallets](../wallet.md), the two limits share their size.

**Tests.** `ReplacedLimitTest`, unsplit and split. The simulation's customers now leave and return with a new anchor, which it had avoided.
