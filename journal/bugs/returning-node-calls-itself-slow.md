# A node that had been cut off called itself slow once it was back

A model found this in the logs of 200 servers. After a zone's cut, 42 of its 66 nodes said that their network was slow for 10 s. `status` named them, and they took no leadership back meanwhile.

**Cause.** A node compares its last six waits with the figures that its peers' answers bring. While it is cut off it has no such figures, so it does not judge. The first answers were then compared with waits from the cut.

**Fix.** A node keeps no waits while the last probe of every peer has timed out.

**Test.** `SlowNodeTest.aNodeThatWasCutOffIsNotSlowOnceItIsBack`.
