# Thousands of deleted limits with rollover froze a node

**Found by** a model that tested the core. Wallets are new in format 7, so no release had it.

**How it showed.** A workspace had had 2,560 limits with rollover. Its deletion, or just the end of their month, held every other workspace for 15 s.

**Cause.** One entry ends all those wallets. Each of them rebuilt the limit set with its indexes, and searched all limits, marks and purses several times. A split workspace also logs a command for each budget that it gathers, and each measured the whole account.

**Fix.** A change of a mark shares the rest of the limit set. `NameIndex` finds a name's limits, and `Purses` a limit's purse. A wallet's step settles only its own limits. A command on one budget measures only its limit. Another workspace then waited 0.9 s for the deletion, and 0.8 s for the month's end. The latter took 2.1 s while a simulation and tests shared the node's three cores.

**Wrong guess.** I took the rebuilt limit set for the whole cause. With that fixed, a split workspace still used 7 s of CPU in the range tests' rig, and it now uses 1.6 s.

**Cost.** Four bytes for each limit, which workspaces with the same limits share. No format changed.

**Left.** The work is still done in one entry, each mark's change copies the list of marks, and a change of plan rebuilds the set for each limit. The bound of 8,192 limits was not measured.

**Test.** `ManyWalletsTest`, for a workspace that is not split.
