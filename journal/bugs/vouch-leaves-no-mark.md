# After a vouch, lost keys were decided again

**Found by** a model that tested recovery on real processes.

**How it showed.** A node rebooted on a copy that nobody could know to be old, beside a lost node. After the advised vouch, 24 of 24 resent keys were decided again, though they had `first_sent_at`.

**Cause.** A vouch left no trace in the range. No rule can save the lost usage, but the second decision can be refused, as it is after a salvage.

**Fix.** A replica that goes on without proof that the range has all its commits moves to the next *era* of Raft terms, a multiple of 2^32.
That covers a vouch, a vouch for an only voter, `vouch --alone` for a rebooted survivor, and a majority of old snapshots. A vouch beside a recovered majority needs no mark.

A leader whose log ends in an earlier era says so in its first entry. The ledger (`LossMark`) then answers `too_old` for an unknown key that was first sent before the span's end. Splits and merges carry the mark.

Only a voter that has restarted can have forgotten a commit. So the span ends a minute after the last start that the leader knows of, or at the vouch if that is sooner. The minute allows for callers' clocks.
Work that begins while the range waits for its operator is thus still billed.

**Options that we dropped.** The vouched replica could ask the leader to log a command. But the leader decides keys before that arrives, and a restart forgets the request. Terms are already stored, and reach every leader that relies on the replica.

**Cost.** After a harmless vouch, keys that were first sent before the span's end and never decided get `too_old` too. A key without `first_sent_at` is still taken for new.

**Changed test.** The simulation's vouches lose nothing, and its audits follow every key to a decision. So its callers now resend a key that got this refusal with a later `first_sent_at` (`HarmlessVouches`). That holds only in a range that was vouched for, or was merged with one. Any other early `too_old` is still a violation.

**Test.** `OldFolderTest.afterAVouchAKeyThatMayBeLostIsNotDecidedAgain`.
