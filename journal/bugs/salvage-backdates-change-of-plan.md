# A salvage dated a change of plan at the backup

**Found by** a model that tested the fixes for 0.7.0 on real processes.

**How it showed.** A split workspace lost its home, while a holder had a later change of plan. Work from before that change was billed by the new size.

**Cause.** The restore skipped the logged change, because a holder's image had it. The new size then had no time, and got that of home's image.

**Fix.** If the log has the holder's last change, the workspace's changes are made again from home's image.

**A second fix.** A pending change or an apply has no line of the workspace, and was still dated at home's image. The restore now tries the changes from home's image, and starts there if they lead to the holder's settings.

**Tests.** `RestoreLossTest.aSalvageDatesAChangeOfPlanThatOnlyAHolderHas`.
