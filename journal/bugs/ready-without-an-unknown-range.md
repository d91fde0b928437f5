# A node was ready without a range that it had never heard of

**Found by** the simulation: seed 66016133 at c09d4451.

**How it showed.** A node restarted on damaged files, and was ready while an empty replica, which had appeared 2 s after the start, waited for a snapshot.
A node that restarts from before a split could be ready with no replica of the child at all. A rolling restart that trusts this stops another voter, and pauses that range.

**Causes.** A node judged by its own replicas alone. And it judged once, before it saw a leader, so a replica that appeared between then and its first readiness was not waited for.

**Fix.** A node that seems ready asks its peers in which groups they have it as a voter (`MissingReplicas`). It is first ready when the last answer comes, if it has all of those and every replica has caught up at that moment.

**Cost.** One round trip before the first readiness, or up to 0.9 s if a peer has just fallen silent.

**Leaders alone were not enough.** In 0.5.0 a range was not waited for once it had had no leader for 5 s, or if its leader was silent. Believing followers keeps that node unready, but also one whose removal a follower has missed.
Believing them for a while only puts the false report off. What was missing was an order between the two kinds of answer, and a descriptor's generation gives one.
Now any peer is believed, and the directory if a peer is silent. The next round asks them, and the range's voters, for the descriptors of the groups in doubt, and the newest decides. The timer is deleted.
`soDoesOneThatCannotReachSuchARangesLeader` and `aPeerThatMissedAMoveDoesNotKeepTheFormerVoterUnready` show both sides.

**A disk that had forgotten all its groups** had nobody to ask. A model showed that such a node, cut off for its first 3 s, was ready without its range on 1 seed of 8. If it has served before, it now asks every member that it has heard (`soDoesOneThatHasForgottenThemAllAndIsReachedLate`).

**Fixes that failed.** At first any replica was believed. A tester, a model, showed that a follower with a full disk then kept a node unready for good, since it had missed that node's removal. Believing only leaders missed the ranges that the node itself had led.
A node without peers asked the directory's voters. So did every joiner of a large cluster, which `RelayTest` forbids.

**Tests.** `ReadinessTest`, of which three cases fail without the fix, and one with the first fix. `StatusCheck` now judges a node's first readiness even if it ended between two looks.
