# A folder from a trial passed for an old disk

**Found by** models, the testers "identity" and "b-ident", in what [an earlier fix](forked-folder-put-back.md) had left.

**How it showed.** Snapshots were tried out under the same addresses, and one of those folders later replaced a real node's.
If it was ahead in no range and all three nodes restarted, 18 and 20 of 144 charges were gone. If it was ahead and a second node restarted with it, it was elected.
Beside running peers it was "rebuilt", and kept 24 of 24 keys that only the trial had charged.

**Cause.** Two histories reuse the same terms and indexes, so Raft took the trial's entries for the cluster's. The guard compared only how far the logs reached, and only with voters that had recovered.

**Fix.** Each disk lists its runs, and how far each got (`RunHistory`). A recovered replica's commit adds a stamp, at most once a second. Peers keep each other's last stamp with their [marks](vouch-for-old-disk.md).
After a start each says whether it ever had what the other remembers of it (`ForkWatch`):

| The peer | And this disk | Means |
|---|---|---|
| Has it | Has it, or lacks it | One history; this disk may be old |
| Lacks it, and ends before it | Has it | One history; the peer's disk is old |
| Never had that run | Lacks it | A fork |
| Never had one of the runs, and has gone on beyond its start | Has it | A fork |

One such peer of three voters shows a fork, or two of five. A folder is the wrong side of it if most of some range's voters are not merely older than it. It then exits and refuses to start, as before. [A later fix](trial-of-two-passes.md) covers a fork that no quorum decides.
Until then it neither asks nor answers an accusing peer in the restart rule, so it cannot be elected, and neither replaces its memory of the other.
A disk that turns out to be merely old notes the stamp that it lost, and counts all before it as had. Otherwise old disks on two nodes, one after the other, would look like a fork.

The trial's tokens had also spread through heartbeats, and replaced the real ones. A node now offers its settings only once a peer has answered, and while none accuses it.

**Fixes that failed.** One accuser was enough among five voters too. The simulation then condemned one of two old disks that came back within a second.

At first a peer had bypassed a run only if it had a later stamp than the run's last. A cluster that was down throughout the trial has none, and 11 and 16 of 24 charges were lost.
A stamp now says where its run began, and a node keeps the last of each of a peer's 32 latest runs.

Any commit made a stamp. An old disk followed its leader before the first answers had come, so it seemed to have bypassed its own lost runs, and the next old disk was condemned.

| Not taken | Why not |
|---|---|
| Condemn a disk whose memories most peers lack | The newest of a set of snapshots looks like that, and is the only one with everything |
| Empty the folder and rebuild it | If most of the nodes got trial folders, that erases the only real one |
| Random terms, or a checksum of each log | Logs are cut at checkpoints, and every entry or snapshot would change its format |

**Cost.** A peer that restarted together with the folder waits for a `vouch`, as beside any lost disk. A restart waits for one more word from each peer, which comes every 150 ms.
A busy node writes one more small record a second, and each word is about 50 bytes longer. The list has 256 runs.

**What still passes.** [A later fix](trial-passes-after-replacement.md) covers a vouch, a replaced partner and a trial of many restarts.
Others cover [a trial of an instant](trial-of-an-instant-passes.md) and [replaced witnesses](trial-outlasts-its-witnesses.md).

| Case | Why | Shown |
|---|---|---|
| The cluster has committed nothing since the snapshot | It is then an older state of the trial, byte for byte, and must catch up as from any old disks. No fix is possible | `trial-folder-continues-stopped-cluster`: nothing lost, 24 of 24 keys gained |
| No voter of the range has its real folder | Nothing that runs knows of the real history. No fix is possible | Not staged. Two trial folders beside one real one decided nothing, in two runs |
| The trial ran before format 5 | It wrote no stamps, and that release cannot be changed | Not staged |

**Test.** `TrialFolderTest` and `TrialSettingsTest`. The simulation does not have this fault, since its checks follow one history. Its old and damaged disks would show a false verdict.
