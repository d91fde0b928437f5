# An orderly stop dropped the refunds that a node owed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** 200 callers of the gate hung up while the disks were slow, and the node was restarted. 186 stayed billed.

**Cause.** Follow-ups were only in memory, and went one at a time for each workspace. A stop gave them 2 s.

**Fix.** A workspace has up to 64 under way, and a refused one goes to the back. At a stop, `Gate` hands whatever is left to `Backlog`, with the calls that are still undecided, and calls none of those allowed afterwards. The next run reads them from `follow-ups/`. A stored record has `first_sent_at`, since its file may outlast its key.

**Not chosen.** Sending all at once at a stop would do nothing for a stop during an outage.

**Cost.** A refund that is left waits until that node runs again. A kill still loses those in memory.

**Tests.** `GateTest.theNextRunFinishesWhatAStopLeaves` and `test_records_outlast_an_outage_with_tokens_in_doubt_and_a_restart`.
