# One failed read sent a salvage to a replica with a shorter log

**Found by** a model, a tester, on real nodes.

**How it showed.** The best survivor failed two reads. The salvage took a replica that had been down for long, exited 0, and lost 5,000 of 6,000 charges.

**Cause.** Any failed call moved on to the next survivor, whatever its log.

**Fix.** Only the replicas with the longest log are read, those with all their keys first. A failure is tried again, and in the end fails the salvage.

**Test.** `SalvageSourcesTest.aFailedCallDoesNotSendASalvageToAShorterLog`.
