# A follower that was over a day behind skipped rows in silence

**Found by** a model that tested the fixes for 0.9.0. No release had it.

**How it showed.** A follower came back after more than the retention, stored none of ten rows, and exited with 0. That happened if the cluster had been restored meanwhile, or if the rows' workspace had been purged.

**Cause.** After a restore, `feed --into` began again without asking how old its cursor was. And `too_old` had come to depend only on which files had expired, while a purge can end a row three hours before its file.

**Fix.** The conflict tells a follower to go on by itself only if its cursor is within the last day. A page is `too_old` if it meets a purged row that was within the retention when its reader began.

**Cost.** After an outage of over a day that ends in a restore, `feed --into` stops with `conflict`, as in 0.8.0. It could have compared none of its rows anyway.

**Tests.** `LineItemsTest.afterARestoreOnlyAReaderThatHasMissedNoRowMayGoOnByItself`, `PurgedKeysTest.aReaderIsToldOfRowsThatThePurgeEndedBeforeItCameBack`, and the two scripts `late-follower-skips-rows-*.py`.
