# A hold from a clock ahead of home's stopped every replica

**Found by** seeds 5650, 5929, 7127, 7225, 7945 and 8947 of the simulation at 6a9e7859, with `--lanes 0.4`.

**Cause.** Home granted a claim after the holders were counted, but before the wallet had opened, and did not note its time. The first span then closed before that time. The hold was counted in one span and ended in the next, which failed an assertion.

**Fix.** Home notes the time for a wallet in any state. All six pass on that commit with only this change. Two tries to make the race in the range tests' rig failed, since all its ranges have one clock.

**Test.** `WalletOpenerTest`.
