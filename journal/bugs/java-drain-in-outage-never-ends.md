# A drain in an outage took one timeout for each token

**Found by** a model, a tester of the clients, in Java. Python's later `atexit` hooks did the same.

**How it showed.** A stream with 5 s of tokens left still ran 80 s after SIGTERM, at one token each 10 s.

**Cause.** During an exit each `use` waits for its bill, and did so even when the bill before had just been given up on.
[The fix that brought this](java-drain-after-sigterm-unbilled.md) had noted it as a cost, while the manual promised a few timeouts.

**Fix.** [The same rule](java-exit-in-outage-drops-work.md): after one unanswered bill a scope only logs.

**Tests.** `ExitInOutageTest.aDrainLogsItsWorkAndDoesNotWaitForABillOfEachUse`, `test_a_later_exit_hook_does_not_wait_out_an_outage_for_each_use`.
