# A node with a slow clock gave up Envoy's stored records

**Found by** a model that tested the fixes of this release on real processes.

**How it showed.** A node whose clock was two days behind was killed with 50 records unfinished. After its restart all 50 got `too_old`.

**Cause.** A follow-up was dated by the machine's clock, and a range judges that date by the cluster's.

**Fix.** The node corrects the date by its clock's last known error. A record that it takes before it has ever learnt the time needed [a later fix](wrong-clock-drops-stored-records.md).

**Cost.** The node reads its own agreed time four times a second.

**Tests.** `GateTest.aStoredRecordIsDatedByTheClustersTime`.
