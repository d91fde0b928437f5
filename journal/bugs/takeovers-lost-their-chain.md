# After the upgrade, some old holds still stranded room or spent it twice

**Found by** a model that tested [the first fix](hold-across-anchor-and-upgrade.md) on real processes. A comparison of upgraded histories with the reference then showed three more forms.

**How it showed.** On 0.6.0, a workspace held 400 of 1,000 and got a new anchor. After the upgrade, a release left 400 stranded, or a commit of 1,000 let another 600 through. That took one of these:

- The old period had ended, or its successor's had.
- The anchors had been A, B, C and B.
- Another hold of the old limit had overrun before the upgrade.
- The old limit was soft and had no room for the hold, which only stranded room.

**Cause.** The conversion walked back from the live limit by versions, and shared only its current period's size. It left out ended periods, and gave up on a limit that had used more than was taken over.

**Fix.** `Takeovers` links each period that gave way for good to the one that was live at that instant, and follows those links to the last. All of a chain share that period's size, whether it has ended or not.
Usage that 0.6.0 never took over is paid by an ended source, so its return gives no room. What it took for a soft hold with no room comes back when that hold ends.

**What failed.** Sharing with an ended successor first made an overrun overage beside the size that had rolled over. Format 6 counts that as taken over, so the conversion now takes what no predecessor accounts for as rolled over.

**Cost.** The conversion still changes no figure, so what a hold got wrong by ending before it stays wrong. If 0.6.0 took nothing over, as with a hold of 0, the change looks like a `replace` and no size is shared.

**Measured.** A throwaway generator made 2,000 histories of holds, anchors, softness, grants and rollover around an upgrade, and 137 differed from the reference. With the fix, 34 of 4,000 others did.
In those that were read, the conversion had closed a span, which gives soft holds their pledges and can change which grant pays, or a hold had ended before it. None spent a size twice.

**Two false alarms.** With `-Dseeds=3000`, `WalletConversionTest` fails in six seeds, with and without this fix. In five, such as 1321, the cluster still has format 6, and two ranges keep asking each other while the test's clock stands still. Each comes to rest after 40 ms on that clock.
In seed 1745, the test reads an ended period just before its rollover comes off its `limit`.

**Test.** `UpgradeStoriesTest`.
