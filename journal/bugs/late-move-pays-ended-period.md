# Credit that came free later paid for an ended period

**Found by** a model that tested 0.6.0. After an outage across a period's end and a later expiry of a hold, 200 of overage had gone.

**Cause.** A move of credit was dated at the last move, and not at the end of the hold that freed it.

**Fix.** The hold ends only after the period has. See [the shared story](credit-ends-before-earlier-hold.md).

**Test.** `DueOrderTest.creditThatComesFreeLaterDoesNotPayForAnEndedPeriod`.
