# A growing scope passed its budget, or was stopped without a refusal

**Found by** models that tested 0.8.0's clients.

**How it showed.** Tool steps spent 101,600 of a hard 10,000 (`tool-steps-pass-the-budget-unstopped`), and one whole reply of the example $16 of $5 (`example-api-whole-reply-passes-the-budget`).
Paid streams were cut off by a stall of 3 s or an outage's end (`short-wait-stops-paid-stream-in-a-hiccup`, `stream-is-cut-off-when-the-cluster-returns`). A Java timeout freed the hold of running work (`java-timeout-ends-the-hold-of-running-work`).

**Cause.** Growth looked only at meters with a step, asked only for the scope's wait, and took an expired hold for a refusal. The example reserved 500 tokens for any reply. A cancel made the final report.

**Fix.** With any step, every meter grows. Growth asks for the rest of its 10 s if the cap has no room, and uses a `check` once the hold has ended. The example reserves a whole reply at its longest. Work keeps its hold after a cancel.

**Cost.** A stream whose prompt is above its reserve waits one round trip. Cancelled Java work that never ends keeps its hold for 15 minutes.

**Tests.** The last group of `prices.csv`, `test_spools.py`, `spools.test.js`, `models.test.js`, `SpoolTest`, `ReservationTest` and `test_openai_api.py`.
