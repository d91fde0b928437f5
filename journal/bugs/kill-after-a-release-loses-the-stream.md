# After a release, a kill lost all of a scope's work

**Found by** a model that read the clients, and shown on real processes.

**How it showed.** Another caller released a running scope's hold, and its process was killed 3 s later. None of about 150 tokens was billed.

**Cause.** Running reports went on to the released hold, and the work was recorded only at its end.

**Fix.** A scope without a spool [reserves a new hold under its record key](../model-of-a-scope.md#after-a-release), and reports there. If a restore has lost that hold, the bill asks the first one again, which may be back.

**Cost.** Such work is a commit of the record key and no longer a record, and counts in the period in which the release was noticed. In a suspended workspace the denial uses up the record key, and the work is recorded under several others (`released-work-of-a-suspended-workspace-is-spread.py`). Only a hold takes growing totals under one key, so there the choice was between that and losing the work at a kill.

**What stays.** A model that tested the fix found three gaps (`kill-after-a-release-still-loses-some-streams.py`). A release before the first token is mended. A quiet scope hears of a release only at its next extension, and asking every 0.7 s would cost each idle scope a call. And a spool gets no floor of a model's reply, since its bills cannot be taken back.

**Tests.** Six rows of `scopes.csv`, `test_work_that_goes_on_after_a_release_is_safe_before_it_ends`, and `kill-after-a-release-loses-the-stream.py`.
