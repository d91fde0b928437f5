# A node under a test partition failed a call on a subject's key

**Found by** a model that tested subjects on real processes.

**How it showed.** Under `/v1/testing/partition`, the call failed with "Onward is not served over HTTP".

**Cause.** Such a node tries each request itself, without the router, and only the router followed a key to its subject.

**Fix.** `Forwarding` follows it there too. Only nodes with `--testing` were affected.

**Test.** `OperationsTest.aNodeThatIsCutOffFollowsAKeyToItsSubject`.
