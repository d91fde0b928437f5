# After a restore that lost keys, `feed --into` set aside rows that still count

**Found by** a model that read the manual.

**How it showed.** A restore with `--skip-damaged-keys` keeps the usage of keys that it lacks. Their rows were not in the feed any more, so the follower moved them to `lost_line_items`, and invoices from the views were short.

**Cause.** The follower could not tell a row from after the backup from one whose record was damaged.

**Fix.** Before it sets rows aside, it looks each one's key up with the row's time. A range that has lost keys of that time and place says so, and the row stays. It says so too if it has the key's decision and the row is later, as a refund's is.
At first the row's time went as `first_sent_at` unchanged, so a caller whose clock was ahead could get `too_old` for an intact key. It is now moved on by centuries, which marks the question and needs no new field.

Keeping every row from before the backup would be simpler, but would keep a hold's commit that the restore undid, since that row has the time of its reserve. Giving the lost spans with each page would need a new field, a table, and the same look-ups for those holds.

A model that tested the fix found two gaps. A `billing` token could read the feed and not ask, and its refusal passed for a no. And a log of work with times of its own brought a lost row back under another id, so the views had both. Now that token may ask, any other refusal stops the step, and a row is not kept if the feed gives one of its key and type.

**Cost.** One look-up for each missing row, in batches of 1,000, and a second pass over the compared rows. If the cluster is away then, that transaction is tried again.

**Tests.** `LineItemsTest.aLookUpSaysWhichRowsCountThoughARestoreLostTheirKeys`, and `feed-sets-aside-rows-that-still-count.py`, `feed-with-a-billing-token-fails-after-a-restore.py` and `feed-keeps-a-row-beside-its-restored-copy.py` with PostgreSQL.
