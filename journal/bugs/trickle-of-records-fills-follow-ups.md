# A trickle of records used up the room for follow-ups

**Found by** a model that tested the gateways on real processes.

**How it showed.** On a short disk, 22 records a second filled the 64 MiB in 14 minutes, with 3.4 MB in 15,500 files. An orderly stop then dropped 2,866 of 21,000.

**Cause.** Each flush made a file of its own, which counts as a block at least.

**Fix.** A file with under 128 calls takes the next flush's too. A stored file is replaced under its name, and a spare copy is deleted once its successor is written.

**Cost.** A flush writes up to 127 calls again.

**Test.** `GateTest.aTrickleOfRecordsSharesItsFiles`.
