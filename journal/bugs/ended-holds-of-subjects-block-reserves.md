# Ended holds of subjects kept their heap

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** With a heap of 128 MiB and a time to live of a day, every reserve was `busy` after 107,541 jobs, though each had been committed at once.

**Cause.** The binding of a key to its subject is pinned in the heap, so that its retention begins only when the hold has ended. Only the passing of the time to live unpinned it.

**Fix.** From format 7, `PinWatch` sees the answer that ends such a key, and has the binding's range log `UnpinEnded`. The binding then becomes a record.

**Not chosen.** A record that is dated in the future would take no heap, but backups select records by their time.

**Cost.** One more command for each such hold, and a message of one byte if the binding is in another range. If that is lost, or the reserve is resent after the hold's end, the pin lasts for its full time, as before.

**Tests.** `SubjectsTest.aLongHoldsBindingLeavesTheHeapWhenItsKeyEnds`.
