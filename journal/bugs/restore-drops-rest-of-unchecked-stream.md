# A restore dropped the rest of an unchecked stream

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A spool had settled 4 of a stream before the backup, and the stream ended at 64. With its `log_lines`, the restore billed 4.

**Cause.** The line has the whole total under the first record key. The spool bills along a chain of such keys, and the restore let the backup's smaller amount stand.

**Fix.** The restore follows the chain as the spool does, for up to 64 keys, and names the workspace beyond that.

**Cost.** 64 hashes for each such line.

**Tests.** `RestoreWorkTest.anUncheckedStreamsLineBillsWhatASpoolHadNot` and `restore-drops-rest-of-unchecked-stream.py`.
