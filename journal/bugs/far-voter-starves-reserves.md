# Beside a far voter, reserves, reads and changes were never answered

- **Found by** a model, the tester of time. The census's part was a known issue.
- **How it showed:** With one node dead and another 1.1 s away, reserves, extensions, checks and reads got `unknown` on every resend, and each such reserve held budget. Reads and changes of a split workspace gave up after 1 s.
- **Cause:** Fixed waits. A call takes two round trips to the quorum, and a census four more, but a forwarder allowed 2 s and one ping to the leader. The simulation probed only with keys whose resend finds a record.
- **Fix:** A leader takes every wait for another range from `Waits`, which adds a number of measured exchanges to it. A forwarder adds the time that the leader's late answers have taken (`LateAnswers`), and awaits those for 60 s. Over slow links a range proposes an entry every 250 ms, so no step is shed while it waits for one. The simulation now demands every kind of call during its lasting faults, and failed 1 seed of 200 without the fix.
- **Learning was too slow at first.** One seed in 400 had no read answered within a minute: its home changed leader, and gave up four rounds before it had measured one. Home now also learns from a late answer to a round that it gave up, and a forwarder from one late answer of a node that was never silent.
- **Rejected:** Waiting for as long as the leader answers pings: a stalled disk would then hold every caller. The forwarder's own round trips: it need not be a peer of the far node.
- **Cost:** A forwarder learns from its first or second late answer, so its first calls time out, and again after a minute without any. In the test at 3 s, the first read took 47 s, or 80 s if split, when it always took two; later calls took 6 to 39 s. That is more than the clients' default timeout. While it remembers, a call that cannot be decided is refused later too.
- **Tests:** `SlowLinksTest`, `RouterTest.aLeadersLateAnswersAreAllowedForUnlessItWasPaused`.

## Every fixed wait that was looked at

| Wait | Now |
|---|---|
| Parked request 250 ms, verdict 500 ms, age of a batch of claims 100 ms, reader of a census 1 s, round of a census 1 s, drain for a split 100 ms, staying gathered 1 s, remembering a claim 2 s | In `Waits` |
| Forwarding 2 s | Plus `Router.allowanceMs` |
| A step's wait for the log, 500 ms | Stays: entries now leave twice as often |
| An attempt 2 s, a look-up of routes 1 s | Stay: they only repeat, and a late answer counts |
| Repeats of claims, reports and questions, 40 to 320 ms | Stay: they end nothing |
| `Backlog` 375 ms, `EarlyAttempts` 100 ms | Stay: they wait for this node alone |
| Funding 8 s ahead, demand kept 1 s | Stay: a holder that runs short claims instead |
| An `ExpiryOutlook` reaches 16 s | Stays. A census takes up to 12 s, so at 3 s a denial beside expiring holds may need several |
| A hold's grace, 250 ms | Stays: it is a promise. A steady stream of expiries kept PUTs `busy` at 1.1 s, so a hold whose end is ahead in the log no longer counts as overdue for a new command (`noteSwept`) |
