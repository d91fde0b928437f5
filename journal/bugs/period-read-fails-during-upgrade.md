# During an upgrade, a read by period was refused for good

**Found by** a model, a tester.

**How it showed.** While a node of 0.4.0 led the workspace, `usage?...&period=month` was `invalid`, with "no request has the tag 26". `export --period` blamed the workspace, and advised `--period`.

**Cause.** An older node's refusal of a request that it does not know was passed on as a verdict on the request.

**Fix.** `Resender` turns that refusal into `busy`, which names the upgrade, for any new request. The command line does the same for a query parameter that
the node it asks does not know: it fails as a whole, and sets no workspace aside.

**Cost.** None.

**Test.** `ResenderTest.aRequestThatIsNewerThanItsLeaderIsBusyUntilTheUpgradeEnds`, `ApiTest.anOptionThatAnOlderNodeLacksIsNoRefusalOfOneWorkspace`.
