# A period with overage waited for a hold that could not pay it

**Found by** the simulation, in seed 22213. A limit was cut below its usage and then replaced. Its last period had ended and had no hold, but it was not `final` while a hold of 12 hours was open on the new limit. Its figures were right, and its invoice would have been late.

**Cause.** A period with overage waits for later holds if they may give back something that it had left. One of its own holds had ended after the period stopped being current, and what that gave back to the size counted as left. But it had only paid for the cut.

**Fix.** A size that is cut below its usage is not waited for, once every period that shares it is over and has no hold. The reference has the same rule. No amount changes.

**Test.** The story "A period whose size is cut for good waits for no later hold" in `WalletTest`. It was not tried on real processes.
