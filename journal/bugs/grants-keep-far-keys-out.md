# A stream of grants kept a distant range's keys out

**Found by** the model that wrote the wallet, by reading. In the test rig, up to 9 of 15 charges got `busy`.

**Cause.** Each census let the next grants close a span, and a claim that was made again arrived just after that.

**Fix.** Once a close has overtaken a claim, the next close waits for three censuses. Grants then take that much longer.

**Test.** `FarHoldersTest.aStreamOfGrantsKeepsNoFarKeyOut`.
