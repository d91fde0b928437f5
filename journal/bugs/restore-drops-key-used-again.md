# A restore dropped work under a key that was used again

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A key was charged, forgotten, and charged again 27 hours later. With complete logs the second charge was missing, and nothing was named.

**Cause.** All lines and records of a key were taken for one use, at the earliest time.

**Fix.** `KeyUses` cuts a key's lines and records wherever they lie more than the retention and an hour apart. Each earlier use gets a key of its own, so the rest of the restore needs no change. A line from before the backup that only an older record explains is a replay. A line of an earlier use no longer commits the key's open hold.

**Cost.** Two uses that both follow the backup are named, since the first one's line item has the made-up key. So is a report that may be either late or new.

**Tests.** `RestoreKeysUsedAgainTest` and `restore-drops-work-under-a-key-used-again.py`.
