# A node that a test had frozen still answered

A model found this when `test_a_scope_cancelled_while_it_reserves_leaves_no_hold` failed once in CI, on a crowded machine. The scope's work ran, although all three nodes had been sent SIGSTOP before its reserve.

**The cause** lay in the test's fault, and not in the product. Linux gives the signal to one thread, and the others go on until that one has had a core. In a trial, a process whose first thread shared a core with four busy loops answered after its SIGSTOP 18 times in 60.

**The fix.** The clients' conformance suite and the gateways' tests now wait until each node shows as stopped. The same trial then had no answer in 60. No assertion or time limit changed.
