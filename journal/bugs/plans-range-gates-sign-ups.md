# Sign-ups wait for the range that has the plans

**Found by** a model that tested plans on real processes.

**How it shows.** While that range has no leader, no first charge is decided, even in a range that has its majority. Those calls also ended `unknown`, though nothing was in doubt.

**Cause.** A leader reads the default plan afresh for each first call. Each attempt waited a second for it, so the last one was still waiting at the call's deadline.

**First fix.** Once one call has waited in vain, the leader refuses at once, and goes on asking until it is answered. Calls now end `busy`.

**Why something must wait.** A leader cannot tell whether the plans' range is dead or is deciding beyond a cut. In the second case, a smaller default may have been acknowledged and applied, and a remembered copy would admit work beyond it.
So either a sign-up waits for the plans' range, or a change of the default waits for every range. The first of these ways was built and failed, and the others were compared by reasoning.

| Way | Why not |
|---|---|
| Use the last plan that was read | It allowed a charge of 50 after a default of 10 had been acknowledged (`UnreachablePlansTest`). A new leader has also read none. |
| Lease the plan for a time | It covers only an outage shorter than the lease, and an election already ends within a second. |
| Log a copy in every range, and withdraw all copies before a change | It is exact. But any unavailable range then stops changes of the default, and splits, merges, images and restores must all carry the copy. |

No way lets both sides of a cut go on, since the side with the sign-up cannot learn what the other has acknowledged. Refusing is allowed, and admitting too much is not.

**Second fix.** Sign-ups are frequent and face customers, while the default changes a few times a year, so it is now the change that waits. [Every range logs a copy](../stalls.md#sign-ups-go-by-a-copy-of-the-default), and nothing is withdrawn.

**Tests.** `UnreachablePlansTest`, `LostPlansTest` and [the case on real processes](../../testing/fixed-faults/plans-range-gates-sign-ups.py).
