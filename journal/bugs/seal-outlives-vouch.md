# A seal outlived a run that was vouched for

Since 0.6.0 there are no seals, nor their tests; see [the boot note](../boot-note.md).

**Found by** a model, the tester "identity".

**How it showed.** A node stopped cleanly and its disk was copied. The seal's holder was cut off, and the node was vouched for and decided with the third. Both crashed,
the copy came back, and the holder gave it the seal: 24 of 24 charges were gone with no second `vouch`.

**Cause.** The holder spends a seal when a later run asks. A run that is vouched for does not ask, and the holder took that for no run at all.

**Fix.** A seal lives 30 s, and a vouch passes over its holder only once the run is that old (`HeldSeals`, `StoredSeal`). So no run that the holder missed can have decided anything while the seal lives.

- The holder times the life on its monotonic clock. The node that shows the seal also checks its own time of day against the stop's, since the holder may have been suspended.
- The vouched run waits on its monotonic clock, from its start. The vouch is accepted at once, and is needed only once.
- The seal stays in the log until a recovery ends, also across a checkpoint or a snapshot, so a crash does not skip the wait. It is then marked as spent, so later vouches do not wait.

**Fixes that failed.** The holder tried to tell from silence whether it could have missed a run. It gave no seal back if a voter had fallen silent since the stop, and later counted refused connections as signs of life.
A third machine that was off before the stop, or a firewall that refused for it, got round that. The holder then sees just what it sees when a node restarts beside a dead one. That record of contacts is deleted.
A `vouch` still asks the other members, and gives up on no node that one of them hears.

| Not taken | Why not |
|---|---|
| Give no seal back while the silent voters are a quorum with the stopped one | Every clean restart beside a machine that is off would need a vouch, and the firewall's way would stay open |
| A life of minutes, for reboots | The vouch would take as long |

**Cost.** A node that is down for 30 s beside a dead one needs a `vouch`; there was no limit before. A vouch past the holder of an unspent seal takes up to 30 s.
Each replica writes one more small record after a clean restart. Silence of the third node during a short restart no longer costs the seal.

**What it rests on.** Either the holder's clock runs or the stopped node's time of day is right, and the vouched run's monotonic clock does not leap. A holder of 0.4.0 lets no seal expire, which [leaves the date](seal-outlives-vouch-during-upgrade.md).
Only if both fail does a vouched run still need to ask the members that it skipped. `aRunThatWasVouchedForSpendsALastingSealOnceItsHolderIsBack` catches the planted `skipped-holder-is-not-asked`.

**Test.** `CleanRestartTest`, from `aVouchPastTheHolderEndsItsWaitOnceThatIsBack` to `aSealLastsItsLifeWhateverTheThirdDoes`, and `VouchingTest.aNodeThatAnotherMemberHearsIsNotTakenForLost`. The model's rows with `SEAL=3`.
