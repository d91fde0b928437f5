# A restored split window counted work twice

**Found by** a model that compared random workspaces before and after a restore. The window had 1,066 after 1,030 were charged. A salvage had the reverse fault, and lost what only a newer holder knew.

**Cause.** The window comes from home's last image, which already counts some work whose keys the holders' images lack.

**Fix.** `MergedWindow` works out how much of the window's growth the backup's own keys leave unexplained, and leaves out that much of the logged work. It adds the keys of a newer holder.
A running total at each holder would be exact, but needs new state in every split and merge.

**A second fix.** Holds were still counted twice. Home counts a commit before its key ends, so the log did not seem to reach back over the window. The restore now sees that from the backup's keys: none in the window lacks a line. `MergedWindowTest` has the case.

**What remains.** If calls were under way at both of home's images and at the start of every slot, the window can lack those few.

**Cost.** None was found.

**Test.** `RestoreWindowsTest` and `RestoreLossTest`.
