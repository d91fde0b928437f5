# A full backup disk stopped all later backups

**Found by** a model, the tester "disks", by reading.

**How it showed.** Once earlier backups had filled the disk, every run failed, even with `--keep-hours 0`. Their files are shared with the newest, so none could safely be deleted by hand.

**Cause.** Only a run that had succeeded dropped them.

**Fix.** Before it copies, a run drops those that its `--keep-hours` would not have kept beside the newest. That goes by the newest's time, so failed runs with an unchanged option drop nothing.
It drops none in a salvage or while the newest is damaged, when they may be the last copy.

**Cost.** A run with a lower `--keep-hours` has deleted them even if it then fails.

**Test.** `GenerationsTest.keepingFewerMakesRoomOnAFullDisk`.
