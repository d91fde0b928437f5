# A backup of 0.6.0 replayed later logs by the old rules

**Found by** a model that tested the fixes for 0.7.0 on real processes. No release had the fault.

**How it showed.** A cluster was backed up, upgraded and used. The restore exited 0, but a top-up was lost and a refund's row had a new id.

**Cause.** The backup's format chose the rules for the whole log. No line said that the cluster had been upgraded.

**Fix.** A `format` line gives the time of the upgrade, and each call follows the rules of its own time (`Formats`). Without that line, the restore tries both sets of rules and names the periods in which they differ.

The time cannot be read from the other lines, since most answers are the same in both formats.

**Cost.** A restore of a 0.6.0 backup that was never upgraded can now be refused, until a line says so.

**Tests.** `FormatsTest`. The script passes by the refusal.
