# Released and resent holds of subjects kept their heap

**Found by** a model that tested [the first fix](ended-holds-of-subjects-block-reserves.md) on real processes.

**How it showed.** With a heap of 128 MiB, every reserve was `busy` after about 104,000 jobs, though none was open. Either the holds were released in a split workspace with a sliding limit, or each reserve was resent after its commit.

**Cause.** `PinWatch` looked only for the attempt that ended a key. It missed a release that home had judged, since that is answered before it is copied. And a resend pinned the binding again, but ended nothing.

**Fix.** Every answer that shows an ended key unpins its binding, whichever attempt ended it. Where one range has both positions, the attempt's own pin may not be applied yet, so the leader logs the unpinning without looking.

**Not chosen.** The binding's range could ask about each pin from time to time. That would also make up for a lost message, but it would cost a logged read for every long hold.

**Cost.** A resent settlement of such a key sends one byte more, and a resend with a long time to live logs one more command. A pin still lasts for its full time if that message is lost, or if the hold expires and no call follows.

**Tests.** `SubjectsTest.aReleaseThatHomeJudgesUnpinsItsBinding` and `aResendPinsTheBindingOnlyWhileItsHoldIsOpen`.
