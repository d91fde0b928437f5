# Node.js made no last try for a delayed bill

**Found by** a model, a tester of 0.6.0.

**How it showed.** A final report timed out, the cluster came back, and the program ended. It was billed 0 of 600.

**Cause.** The hook for `beforeExit` left out the bills that were being resent, and their timer does not keep Node.js running.

**Fix.** Every unsettled scope gets a last try there.
The new shared cases showed a like fault in Java: a client that was closed just as a try ended gave up without another. Its last try now begins after the closing does.

**Cost.** A Node.js program that ends in an outage takes one timeout longer. Java's `close` can take two timeouts and a second.

**Test.** `a program that has nothing left to run tries its delayed bills again`. Java's fault was a race, which `work behind a delayed record` met once.
