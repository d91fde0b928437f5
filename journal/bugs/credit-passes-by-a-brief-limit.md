# Credit passed by a limit that lasted for one entry

**Found by** the simulation, in seed 72050972. A commit of 153 became overage beside 2,020 of credit.

**Cause.** Credit moved by a later command, so a limit that was replaced at once had lent nothing that its holds could call back.

**Fix.** A sole holder moves credit within the apply of the change. See [the shared story](credit-ends-before-earlier-hold.md).

**Test.** `DueOrderTest.creditPassesThroughALimitThatLastsForOneEntry`.
