# A spool kept an estimate beside its usage

**Found by** a model that shut clients down in an outage. In 0.8.0 such a stream was billed twice by [another cause](estimate-billed-beside-usage.md).

**How it showed.** A client was closed under a stream, the usage came, and the process ended. A prompt of 1,000 tokens with 800 cached was billed as 1,000 and 800, in Python and TypeScript (`spool-keeps-an-estimate-beside-its-usage`). Java had the same race.

**Cause.** A close puts estimates into the spool. A replaced file stayed until its successor was synced, which the exit cut short. Both were then settled, and each meter was billed the higher total.

**Fix.** After a close, a replaced file is deleted as soon as its successor is written. A bill of nothing deletes it too.

**Cost.** A power cut in the moment before that sync can lose such a bill.

**Tests.** "A file with estimates waits for no sync", in each client's tests of spools.
