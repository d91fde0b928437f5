# A change that was undone after the upgrade counted usage twice

**Found by** a model that tested real nodes.

**Cause.** 0.6.0 had taken the first limit's usage off its successor's size. When the first limit came back, it brought that usage again.

**Fix.** A converted size remembers how much was taken over. Making the two limits share one size at the conversion was tried first, but 18 of 400 random conversions then failed. [A later fix](hold-across-anchor-and-upgrade.md) made that work too.

**Test.** `WalletConversionTest.aChangeThatIsUndoneAfterTheUpgradeCountsEarlierWorkOnce`.
