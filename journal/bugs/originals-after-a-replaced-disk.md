# One replaced disk hid a cluster's originals

**Found by** a model, the tester "identity", after the first fixes for 0.5.0. Another model, checking changed tests, found the second cause.

**How it showed.** All three nodes moved, and one later got an empty disk. The old machines were booted, became a second healthy cluster, and decided 24 of 24 keys again.

**Cause.** `Succession` acted only if the successor knew every fellow voter at a new address. It does not know one that was replaced or removed.

Also, an original that was ready when the call came lost its mark. Its heartbeat looked only at its replicas, and saved its address as its home, where a mark is void.

**Fix.** The two runs settle it between them unless a peer has stayed. If one has, the original still gives way when it and those that moved are a majority of a group. Only a member that is ready saves its home.

**Not taken.** Marking every original that meets its successor. A stray copy that slips in during a restart would then put the real node out for good, and the manual promises that it returns. A minority is harmless, since its peers refuse it.

**Cost.** Originals that make a majority no longer return when their successors stop, until their `copy` files are deleted.

**Test.** `MovedFoldersTest.aReplacedDiskDoesNotHideTheOriginals`, and `aClusterThatWasLeftBehindStaysOutForGood`, now at the ordinary latency.
