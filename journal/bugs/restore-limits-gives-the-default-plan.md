# `restore --limits` put a customer on a default plan that it never had

**Found by** a model that tested the operator's tools on real processes. Release 0.8.0 has it too.

**How it showed.** A workspace that the backup lacked had only its own limit of 1,000,000, which `--limits` gave. The restore put it on the default plan and named nothing, and the next apply of that plan cut it to the free size.

**Cause.** `SignUp` read only dated lines, and took a workspace without any for one that a call had signed up.

**Fix.** The rows count too. If they have every limit of the default plan, or of a later apply of it, the workspace got that plan. So it did if a version shows that, or if work used a meter that only the plan has. A lower version of the workspace shows that it went without.
Otherwise nothing tells a customer who upgraded by hand from one who began with its own limit. It is named, and the guess is no plan, which no apply can cut.

**The other way round.** A second model found that a customer who had signed up but billed nothing, as with a reserve that was still open, got its rows and no plan. It so lost `itemise` and every later apply, and was not named. Rows that have the plan's limits now give it the plan too. With other rows and no work it goes without, unnamed as before, since it has no bill.

**Cost.** Such a workspace now needs its first PUT in `--changes`, or `--accept-guesses`. One whose own limits equal the default plan's is still taken to be on it.

**Tests.** `RestoreSignUpsTest`, the late customer of `RestoredCustomersTest`, `restore-limits-puts-customer-on-default-plan.py` and `restore-limits-takes-an-idle-customer-off-its-plan.py`.
