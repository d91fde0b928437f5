# A vouch during the upgrade from 0.6.0 let lost keys be decided twice

**Found by** a model that tested [a vouch's mark](vouch-leaves-no-mark.md).

**How it showed.** The last node on 0.6.0 was lost, and another rebooted on an old disk. After the advised vouch, 24 of 24 resent keys were decided again.

**Cause.** Marks waited for format 7, and the lost node kept that format from beginning.

**Wrong guess.** We had taken this for unfixable, since 0.6.0 refuses an image with an unknown item. But it ignores the end of an image's head, and the bytes of a leader's first entry unless there are exactly eight.

**Fix.** The mark is stored in those two places, and is made under any format. Only the leader consults it, before it logs anything, so replicas of both releases still apply every command alike.
The leader's signature follows in an entry of its own, because 0.6.0 would not see it inside the mark.

A replica that ran 0.6.0 when the mark was logged has none. It still has the high term that the vouch caused. So once it is upgraded, it makes a mark at the next entry that it applies.

**What that missed.** Another model vouched for a node that still ran 0.6.0, and upgraded it afterwards. Only the vouched replica raises the term, so no mark was made, and 24 of 24 keys were decided again.
An upgraded node now refuses to carry a vouch to such a node, and says to upgrade it first (`VouchingTest.aNodeThatCannotMarkALossMustBeUpgradedFirst`). A vouch that only nodes of 0.6.0 handle is beyond this release's reach.

**Options that we dropped.** Refusing the vouch until the lost node is removed would add an outage to every harmless vouch. Storing the mark as the end of a restore would also have bound 0.6.0, but backups and the feed read that field too.

**Cost.** A late mark reaches to that replica's upgrade, so the keys that were in flight then can get `too_old` when it leads. A leader that still runs 0.6.0 knows no marks, which no later release can change.

**Test.** `LossMarkTest`. On real processes, all 24 keys got `too_old`. They still did after all three nodes had gone back to 0.6.0 and been upgraded again.

**Changed test.** `BorrowedBugsTest.microRaft2` had turned marks off, and now starts its two nodes an era apart. Neither version fails if a refused pre-vote is ignored, because a restarted node also learns terms during its recovery.
