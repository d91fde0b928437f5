# Paced ends of holds shut their own workspace out

**Found by** a model that tested [the pacing](many-grants-and-holds-freeze-other-tenants.md) on a real node. When 30,000 holds expired beside 4,000 grants, a charge that fitted waited 12 s.

**Cause.** `HoldSweeper` paced every end of such a workspace, though an end in the open span visits no grant. And in an unsplit workspace with a wallet, every call waited for every overdue hold.
A wrong guess was that the sweeper measured the footprint for each hold. It only reads a stored one.

**Fix.** Only the ends that a wallet may count are paced (`HoldTurns.mayCallAWallet`). That alone mended the case, but with one more grant after the holds the charge still waited 21.6 s. So a call now also goes ahead of overdue holds where [one source pays for both](calls-wait-behind-expired-overruns.md).

**Measured,** in one run each on a crowded machine. The charge waited 0.0 s, and 0.3 s with the further grant. Another workspace's slowest charge took 0.4 s.

**What stays open.** With the further grant, a read waited 22 s, since it must count no overdue hold and each of those ends visits all grants. A call that needs several grants waits as long. Counting a span's ends as one sum would mend that, but each end is a command of its own with its own verdict.

**Test.** `ManyGrantsTest.endsThatVisitNoGrantAreNotPaced` and `aCallThatTheSizePaysForWaitsForNoPacedEnd`. On real processes, see `paced-expiries-shut-their-workspace-out` in `testing/fixed-faults`. The case `read-waits-for-paced-expiries` is expected to fail.
