# A PUT turned off every option that it left out

**Found by** a model, as a tester of 0.6.0.

**How it showed.** The manual's own resize ended a limit's rollover and alerts. Resizing a plan also ended its `itemise`, its softness and its place as the default, with no word.

**Cause.** Each reader put a default in for a missing field, so the ledger could not tell it from a given one.

**Fix.** A request carries the fields that it has `Omitted`, and apply fills them in from the present limit or plan. `FilledLines` does the same for a restore. A node of 0.6.0 does not know the new requests, so `OlderNodeFallback` sends it the old form.

**Rejected.** Reading every default value as "left out" needed no new request. But during an upgrade, a `"rollover": 0` could then be ignored.

**Cost.** A program must now name what it turns off. A change's id is as before, so that a resend replays across the upgrade. Two PUTs under one key therefore count as copies if they differ only in whether a default is spelt out.

**Tests.** `OmittedFieldsTest`, `PlansContractTest.aPutKeepsWhatItLeavesOut` and `RestorePlansTest.loggedPutsKeepWhatTheyLeftOut`.
