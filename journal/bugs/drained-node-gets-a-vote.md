# A node that was listed as drained was given a vote

**Found by** a model, from a lead that `drained` flickered back to `draining`.

**How it showed.** On five real nodes, a move waited its turn behind a slow one. Its destination was drained meanwhile, and `drain --wait` ended. 7 s later that node had a vote, until the drain moved it away again.
An operator could have stopped it then. In a cluster of two that vote is the range's only replica.

**Cause.** Two. A taker was asked only before a move began, and an operator's move did not ask. And a node that is still starting reports what a drained one does, that it has nothing and takes nothing.
That was the flicker, in 4 of 12 drains of a node that had just joined a cluster in memory. It gave no vote by itself.

**Fix.** A move asks its taker at its start, and each second until that votes. It is given up if the taker drains and has no copy yet. The directory lists a node as drained only by a report that came after it had told the node to drain.

**Not taken.** Giving up a complete copy too. Such a node is not drained, and a repair may have removed the dead voter already.
Waiting for the taker's word before each promotion would cost every move a round trip.

**What remains.** A move that has not heard of the drain can still add an empty learner, so `draining` may show again until it gives up. That has no vote, and the node may be stopped. A taker of 0.4.0 has none of these fixes.

**Cost.** One small call for each move. An empty node is `drained` up to two reports later, also after the directory's leader has changed.

**Test.** `DrainedNodeTest`.

**A lead that was no fault.** A move that was "given up" was made later. Its status was `unknown`, and a step that has been sent cannot be called back. The message now says so.

**A gap in the fix.** The first step left with the question. If that was lost, a small copy was done and voted before the next. A model that checked this page showed that, and a tester showed that the command line's resend found the first try's copy complete.
An operator's move now takes no step until its taker has answered, which costs it one round trip. `norDoesAMoveThatBeginsAfterwards` loses the first question.

**A second gap.** A model showed, in a cluster in memory, that placement's own move still gave the vote if its offer was taken just before the drain and its later questions were lost. So did an operator's move that had one answer from before the drain.
Any answer can be out of date, so the taker now guards itself: while it drains, it takes no first copy of a group in which it has no vote. That costs no call. `norDoesAMoveOfPlacementThatNeverHearsOfTheDrain` failed on 8 seeds of 8 without it.

**That guard hung a move during an upgrade.** A requester of 0.4.0 never asks whether its taker drains, so it offered the copy for 15 minutes, and a tester saw its range go unrepaired. The guard now begins with format 5. Until then such a move ends as in 0.4.0, and the drain takes the replica away again (`duringAnUpgradeAMoveThatNeverHearsOfTheDrainEnds`).
