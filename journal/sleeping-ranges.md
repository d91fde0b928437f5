# Ranges that sleep

## The problem

Eight workspaces were split 1,024 ways on three nodes and left alone. A minute later all 20 charges of another workspace failed, and the nodes had lost their leaders.
Every replica was ticked 20 times a second, every leader sent heartbeats, and the memory accountant and the load meter walked all replicas in most turns.

An earlier loop had put an idle replica at 1.5 µs a second ([Raft](raft.md)). That left out the host, the codec and cache misses, and was the reason why nobody looked.

## The design

[Architecture](../core/README.md#an-idle-range) has the rules. The choices behind them:

| Choice | Why |
|---|---|
| A pulse between nodes at the heartbeats' own rate | Timeouts simply go on from the last pulse. The cluster's heartbeat, once a second, would have slowed failover. |
| Sleep is agreed with each follower, by `Sleep` and `Asleep` | A lost message is repeated as any heartbeat is, and a dead or lagging follower keeps only itself awake. |
| Both messages and every pulse name the node's run | A node may return without the group, on an old disk. Its pulses must not then stand for its old leadership. |
| `isAsleep` is worked out from the state, not set | No path has to remember to wake a replica: any call puts it among the ticked ones, and it leaves when ticks would change nothing. |
| A slow roll call | News of a removal may be lost while pulses come through. A digest of the sleeping groups in each pulse was considered and not built: under steady churn it seldom matches, and a mismatch would wake them all. |
| Nothing sleeps before format 4 | A node of 0.3.0 would elect against a silent leader. |

## What failed on the way

Three nodes with 10,000 ranges, 2 GB of heap each, on one 32-core machine that other jobs kept at a load of 25 to 60.

| Step | Result | Cause, from the decision thread's profile |
|---|---|---|
| Groups and leaders sleep; sums are kept up to date | The seventh 1,000-way split took 14 s and the eighth 22 s | Above 4,096 routes, each change of a view searched all routes for one to forget (60%) |
| Only foreign routes queue to be forgotten | Each split takes 0.3 to 0.8 s. Idle: 6.4% of a core. After a power cut, **no leader in 140 s** | 10,000 replicas asked their peers every 150 ms, faster than those could answer |
| Leaderless replicas take turns, 256 at a time | Ready in 32 s | Reports to the directory spelled out each stuck replica (a quarter of the time) |
| Stuck replicas are reported in brief | The first charge after the rest still failed 15 times in 20 | While load set in, the split policy sorted all led ranges once for each of them |
| Placement looks at the active replicas and 256 idle ones | No charge fails. Idle: 3.4 to 5.4%. Ready in 14 to 23 s | |
| A peer's failure wakes 256 sleepers in a tick | A range in use decides again 0.3 s after a kill. All 3,340 are led after 1.7 s, against 1.2 to 1.5 s when all woke at once | |

The wrong guess was that heartbeats were the whole cost. Half of the steps were walks outside Raft, and each showed only once the one before it was gone.

Two first versions of the protocol lost to tests:

- **Pulses without an echo.** A waking leader has to count pulses as answers for one round trip, or it loses its term over a slow link. With no way to measure that, it counted them for 8 s,
  and so missed a follower that did not answer. With the echo it also notices that it can hear but not send, and that a slow link has become quick.
- **A last heartbeat when a leader steps down.** It renewed the followers' timeouts: 614 ms to the next leader, over 10% more than in a group that was awake. A question wakes them without that.

## Where it stands

| | Measured |
|---|---|
| An idle node with 10,000 replicas | 3.4 to 5.4% of a core: the decision thread 1.6%, and the rest the JVM's collector and compiler. With no ranges to speak of, the [decision thread took 2.0%](turns.md) |
| Ready after all three are killed, with TLS | 15.6, 16.4 and 23 s; 14.2 s with no warm-up. About 4 s is the start itself. 39 s and more while the machine's load was 90 |
| A charge after 2.5 s of rest, and after 0.15 s | 4.1 and 4.0 ms at the median of 12 |
| All 3,340 ranges of a frozen node led again | 1.2 and 1.7 s, before the last step |

Elections after a power cut are bound by the cold decision thread. A fifth of its time goes to `RestartRecovery`'s streams and to asking whether all have caught up.
Still proportional to all replicas, but in no turn or tick: a checkpoint, a scrape of the metrics, a limit change in a split workspace, and a new leader's census of its holders.
