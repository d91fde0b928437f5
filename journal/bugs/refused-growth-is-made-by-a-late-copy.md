# A late copy made a growth that had been refused

**Found by** a model's history check of an upgrade. Release 0.8.0 has it too.

**How it showed.** A report timed out on a paused node, and its resend got `"grown": false`. Room came free, the node woke, and the first copy grew the hold. A commit of the whole hold then billed 100 for 10.

**Cause.** A refusal left no mark, and a growth did not have its call's number.

**Fix.** From format 9 the hold remembers the numbers of its last 16 refused growths, and the leader answers their copies from that. One highest number for each sender would have been smaller. But a node numbers the calls of all its callers in one series, so that would refuse growths that fit.

**Cost.** About 8 bytes for each of those calls, while the hold is open. A copy still grows the hold if 16 later growths have overtaken it that were refused or needed a claim, or if the call has no number.

**Tests.** `ReportTest.aLateCopyOfARefusedGrowthIsRefusedTooButANewCallGrows`, and the script of this name.
