# After a lossy `vouch`, a split workspace passed its limit, paid twice or stalled

**Found by** models: first in a rig, and then on real processes.

**How it showed.** One range of a split workspace went back to an old disk.

- With home, usage read `used 1070` of `limit 1000`.
- With a slice, 700 of work on a limit of 1,100 read 400 used and 300 overage.
- With a slice whose old disk had claims pending, its records and every read stayed undecided, and `status` named no wait.
- In the rig, a hold that ended twice threw in apply, which stopped home's whole range. And a home that had lost a limit gave its id to the next one, which then read the lost one's usage.

**Cause.** Running totals of transfers, claim numbers, rounds and the wallet's tallies are all kept at both ends, and assume that neither end goes back.

**Fix.** From format 9, a mark of loss fences the workspace, and home [counts it again](../recount.md) from the holders' own usage and holds. A mark that 0.8.0 left does the same as its range enters format 9.

**Cost.** After any vouch that leaves a mark, even a harmless one, the workspace answers `busy` until all its ranges run. Home stores 9 more bytes with each verdict that it still keeps.

**Tests.** `RewoundHolderTest`, `SurvivingKeysTest`, `CallFuzzTest.norDoesOneWhoseRangesAreVouchedFor` and `LossyVouchTest`.
The scripts are `vouch-for-home-lets-workspace-pass-its-limit`, `vouch-for-slice-spends-credit-twice` and `vouch-for-slice-with-pending-claims-stalls-workspace`.

**In a restore.** A backup may have a workspace before its recount. The restore builds a new account, which has no fence, and makes overage of the usage that does not fit, as the recount would. `ImageMergerTest` has the case.
