# An invalid first call brought the default plan

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The default plan had a concurrent limit, so a first `charge` was `invalid`. The workspace existed afterwards, and no log had the call that made it.

**Cause.** Before it gave the plan, a first call asked only whether the plan had its meters. A first check had the whole rule.

**Fix.** Both now judge the call by the limits that the workspace would get. So a call that lacks a subject brings no plan either.

**Test.** `PlansTest.anInvalidFirstCallBringsNoPlan`.
