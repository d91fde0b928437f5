# One lost answer stopped a scope's reports

**Found by** a model, a tester of 0.6.0.

**How it showed.** The answer to one running report was lost, and the caller was killed. Python and TypeScript lost 2.1 s of work, where one is promised. They now lose 0.27 s in that case.

**Cause.** In all three clients a scope sent no newer totals until its last report had ended, and each resend carried the old ones. The first report also left only after a whole second.

**Fix.** Newer totals leave on the timer, and the call that they replace is resent no more. The first report leaves after 0.9 s, like the others.

**Not taken.** A short timeout for running reports. Beside a far leader, none would ever be answered.

**Cost.** Beside a silent node, a scope can have several reports under way. A scope that lasts between 0.9 and 1 s makes a third call.

**Test.** `newer totals beside an unanswered report` in `clients/conformance/scopes.csv`, which all three clients run.
