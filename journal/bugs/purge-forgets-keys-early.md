# A purge forgot keys and rows before the retention had passed

**Found by** a model that tested 0.8.0 at the edge of the retention.

**How it showed.** The retention was raised from 24 hours to 168, and a customer then worked and was purged. After 48 hours its 20 keys were resent, and the default plan charged them all again. The feed had lost their rows. Apart from that, a refund in a purge's last hours had a row that vanished with the purge.

**Cause.** The purge took for the retention how far back the node remembered, which stays at about a day after a raise. And a refund does not put a purge off.

**Fix.** The purge goes by the setting. From format 9 it looks again before it forgets, and waits until the present retention has passed since the limits were deleted. That needs no new state: a key that ended later was still first sent before the deletion. The refund of an itemised key is refused if its row could not be kept for the retention.

**Cost.** Such a refund needs the purge to be called off first.

**A range that was away.** A model found by reading that home went on with a purge while another range was away for over two days. A stream that expired there on its return was billed into a workspace that was already forgotten, so its key and its row were gone at once. Home now leaves the stage that waits for holds only after a census in which all have ended. That costs one census for each purge of a split workspace.

**Tests.** Three in `PurgedKeysTest`, `purge-after-a-longer-retention-forgets-keys-early.py` and `purge-drops-a-young-refunds-row.py`.
