# A hold from before a change on 0.6.0 stranded room or spent twice after the upgrade

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** On 0.6.0, a workspace held 400 of 1,000 and got a new anchor. After the upgrade, a release left 400 stranded. After a commit of 1,000, another 600 was allowed.

**Cause.** 0.6.0 took the hold off the successor's size for good. The two limits got no wallet at the upgrade, and a later wallet gave each a size of its own.

**Fix.** `Takeovers` finds such limits, and they get a wallet at once, in which they share a size. Each leader logs one entry when format 7 begins, since an idle range would not notice it otherwise.
That entry also lets a split home announce a change of plan that has waited since 0.6.0. It used to do so only once the change was due, so its holders had nothing to stop for.

**What failed.** Sharing the size lowered the replaced row's `limit` in about one random conversion in 20, so the row now remembers its own size.
At first only limits with open holds were converted. But a split home cannot know of those, so split and unsplit workspaces would have differed.

**Cost.** The conversion changes no figure, so what a hold got wrong by ending before it stays wrong. This fix [left gaps](takeovers-lost-their-chain.md).

**Tests.** In `WalletConversionTest`: `aHoldFromBeforeTwoOldChangesCountsAsItEndsThoughNoCallOpensAWallet`, `aHoldOfALimitReplacedBeforeTheUpgradeFreesItsSuccessorsRoom` and `aSplitHomeAnnouncesAnOldWaitingChangeBeforeItIsDue`.
