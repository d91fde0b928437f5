# The changelog of 0.5.0 and earlier

## 0.5.0

This release only fixes faults. The README lists [those that are left](../README.md#known-issues).

### Upgrading

Upgrade from 0.4.0 one node at a time; the last node begins cluster format 5. Until then, tickets do not guard changes, and a folder from a trial is not noticed. From an earlier release, stop all nodes or go through each release.

| If you | Then |
|---|---|
| Installed an earlier archive | Run `chown -R root: /opt/tallyhall`. Its files belonged to whoever built it. |
| Move most of a range's nodes to new addresses at once, or any node of a cluster of one or two | Each waits for `tallyhall vouch NODE --url` at its new address. Move one at a time, or give `peer` a host name that stays. Finish the upgrade first. |
| Have a node whose `clock_error_seconds` is not near 0 | Put its clock right first. Beside it, an upgraded node refuses while the third is stopped. |
| Take backups | They now have format 4, which 0.4.0 refuses. `restore` needs a new cluster of 0.5.0. |
| Keep logs for `restore --work` and `--changes` | Add the fields that [the runbook](../docs/backup.md) lists, and keep their clock within 500 ms. Where they do not determine a bill, `restore` now exits with 2; `--accept-guesses` goes on. Log a scope's `log_lines`, and leave out lines whose `op` is `reserve`. |
| Run `restore --limits` | List all limits of each workspace that the file names. |
| Grow a cluster of one | Start the new nodes first: the old one waits for every seed. Once grown, also after a shrink to one, it starts only if its `seeds` name another node. |
| Have replaced all founders but one | Give that one `seeds` that name another node, or it does not start. |
| Restart or upgrade a node while another is dead | Have it back within 30 s, or [vouch](../docs/operations.md) for it. After a stop on 0.4.0, that counts from its last decision. |
| Make unbilled bills again | Copy [`make_again`](../docs/clients.md) anew: it passes on each bill's `first_sent_at`, and answers `no_limit` where it dropped a meter's work. |
| Limit the time that a node gets to stop | Allow 13 s, in place of 9. |
| Run the TypeScript client on Node.js before 20.16 | Upgrade Node.js. |
| Use the supplied proxy settings | Take the new `deploy/nginx.conf`. Add `option abortonclose` to HAProxy. |
| Close a connection's sending side before the answer | Stop that for a limit's PUT or DELETE, and for admin changes: a change whose caller has hung up is dropped. |
| Give a scope a key that begins with `record:` | Choose another. |
| Stop an asyncio program on SIGTERM | Cancel its main task, as [the manual](../docs/clients.md) shows, in place of `sys.exit`. |
| Put a password in `--url` | It is refused. Write `@` in a path as `%40`. |
| Export a window before it has ended | It is refused. |
| Import amounts such as `100.0000` | Add `--thousands ,`. |
| Page through workspaces or holds | Go on until `next_cursor` is null: a short or empty page need not be the last. |
| Watch `http_body_bytes` | It now counts bodies as they are once parsed. |
| Watch `http_responses_total` | It no longer counts health checks, or requests for a ticket. |
| Read an allotment's `used` | It now includes overage. |

### Fixes

- Nodes and the Java client no longer send calls to another cluster at a reused address, and founders no longer join one.
- Copies of data folders no longer take over from originals that are only cut off or behind a firewall, and a disk from before the cluster grew stays out.
- `vouch` does not give up on a node that has answered. A node is not ready before a missed split or a lost disk is made good.
- A failed `fsync`, read or `stat` no longer counts as durable, damaged or missing, in a node or a backup. A torn write cannot spoil an acknowledged one.
- A bad sector or damaged log is rebuilt from peers, and a leader whose disk hangs hands over.
- Clocks that leap, run fast or step briefly no longer drop keys, end holds or move periods. A new leader stamps nothing before its time is confirmed. Where midnight comes twice, the day begins at the first.
- A revoked token no longer works on a restarted or cut-off node, or for pipelined calls, and a revocation says if a range's majority has not heard of it. Tokens made at once do not overwrite each other, and a late admin change cannot undo a later one.
- Wide records and batches, nested bodies, long names, callers without a token and a stalled reader of the log no longer stop a node.
- Nodes no longer crash on data of 0.1.0 or 0.2.0 while callers send. Keys in PKCS #1 and SEC 1 form are read.
- Work that a scope has counted is billed or logged through SIGTERM, a drain, a fork, a cancel and a deleted limit. Clients get past dead connections and silent nodes, and wait for far ones.
- Holds that keep expiring, or callers that contend for one key, no longer starve commits and denials. `check` denies only what does not fit at one instant.
- A split workspace is read promptly after a handover, a long outage or a day of minute limits, and can be split while its budget is scarce.
- A restore no longer bills work to a limit that was put later, raises a period that had ended, or skips a meter named `comments`.
- A limit that was deleted and put again has no empty usage rows for the periods between.
- One customer no longer blocks the others' invoices: see `export --set-aside`, `--only` and `--period`. Imports read notes and digit groups rightly, or refuse them.
- Repairs go on after old deaths, beside far nodes and past a node with no room. A drain that cannot end is refused, and a second wide split finishes.
- `vouch` refuses a disk that a peer or learner knows to be old, and a node that another member still hears. Only one of a pair can go on alone. Originals that were left behind stay out, and a folder that has run in a trial copy stops its node. An old disk is rebuilt even if every peer has moved since.
- A commit that came in time is billed across a change of leader or an outage, however many wait. A limit change that was given up on cannot undo a later one. `check` allows only what fits.
- `restore` gives exact bills and keeps keys, also after cuts, long jobs, lost keys, a split or an earlier restore. It applies logged revocations, and lists tokens that it could not keep. A scope's `log_lines` give it each call's period and `shortfall`; `decided_at` is that of the scope's last bill.
- A salvage takes the best copy that exists, also from a removed or restarting node, and waits out failed reads. It keeps the folder's tokens if they are newer.
- Every kind of call is answered at a round trip of 3 s, and through a follower where one link is cut.
- Small filters go back to the system with their files. A workspace with a name like `../../..` can be reached through nginx. Small batches no longer keep the largest out of a small heap.
- A range that moves holds up no call for another, and a slow call none in its batch. A node that was left alone admits others, and a founding survives the loss of the first seed's disk, given a second seed.
- A range that was split just before a node died no longer waits for that node. The examples answer 503, not 409, when an outage ended a first request's hold.
- A removed node that returns gives up its replicas. A node with thousands of ranges catches up at a steady rate, and a full disk holds up no restart, even with a damaged file. Leaders hear of a full follower within 250 ms.
- A workspace whose calls are all refused is split; one that is only checked is not. The first seed stays responsive among thousands of founders.
- `status` counts a recovering or lagging replica as missing, and a range that can commit nothing as unavailable. It advises only a `vouch` that would help, and says when an outage may be larger than its count.
- An old copy of a cleanly stopped folder is not trusted after a wrong `vouch`. A folder from a trial of only some nodes is not taken for the newest; `status` names the two folders.
- A node that is rolled back to when it was alone no longer decides beside running peers.
- A small leap of one node's clocks is not stamped beside a far voter, or passed on to a split workspace's other ranges.
- An `extend` that a node or the Java client resends is made once; the binary protocol has tag 30 for that. So is a change of a token, a drain or a removal, and a late one cannot hit a later node of that name.
- A program that exits in an outage logs all its work and waits for few timeouts, in all clients. A scope whose hold is missing after a restore records its work.
- A restore does not bill a logged commit beside the record of the same work, and gives a raced grant to its own limit. `backup` and `restore` refuse a `--url` that leads to two clusters, and a lower `--keep-hours` frees a full disk.
- Times may have any fraction of a second, and stray quotation marks no longer hide rows of a file.
- A node is not ready before it has every range that counts on it, and each has caught up. `status` counts a range as unavailable if its running voters lack it, and names a damaged node's full disk. It counts a split's new ranges while they wait, and is never `healthy` when `partial`.
- Beside a far node, `vouch --alone`, clean stops, tokens, pins and drains work, and `status` counts it as up. A far caller's change of a limit gets a turn.
- Commits that wait on a split workspace at its limit are settled after a change of leader. Leadership is balanced among overloaded nodes too.
- A node that has lost both identity files rejoins if the cluster can do without its folder. The drain of a full node ends, and the last node of two does not wait for the removed one.
- `Retry-After` and the console count a hold only on the limits that admitted it, and the console has several smaller fixes. Its look-up shows work that was recorded after a commit.
- Upgraded nodes witness each other's disks before the upgrade is over. The first disk of a grown cluster stays out after its node was removed. A late copy of a `vouch` cannot pass a later disk.
- A folder from a trial stays out after a `vouch`, a very short trial, or its peers' replacement. It cannot make real nodes delete their replicas, and a salvage refuses beside it.
- In a cluster of two, a folder that a move left behind does not take its place back without a `vouch`, and a move that was cut short blocks no drain.
- Two nodes of five whose clocks leap together do not stamp ahead, nor does a joiner with a wrong clock that is made a range's only voter. A key that is resent just as its record expires is replayed.
- After a restore that lost keys, neither a stored bill nor a resent commit is billed twice, and no `release` or TypeScript scope voids a charged key. A scope that outlives a restore records its work even if its key has been voided or denied since.
- `restore` names a period whose line fits two limits of one name. Damage that was long repaired does not stall a split's ranges after a restart.
- Answers have `Cache-Control: no-store`, so no browser shows old usage. `Retry-After` is not too long when a range is slow to list its holds.
- Python's `AsyncClient` gets past a name's silent address. Refused callers on a full binary port do not keep other nodes out.
- A node that is out of touch with all its ranges is unready within 4 s. `status` counts a range that its leader has lost as unavailable, and a node that has just answered as up.
- On Deno and other runtimes whose `fetch` resends, the TypeScript client no longer says `busy` for a call that was charged.
- A node whose certificate has expired hands over its ranges, and `status` lists it as `expired`. A node that is listed as drained gets no vote. A half-founded cluster is not `healthy`, and a founder's replacement waits for its ranges.

### What they cost

| When | Cost |
|---|---|
| Most of a range's disks are damaged or known to be old | It waits for a salvage, even if the other replica has everything. |
| One node is down, and the clocks of the other two drift 500 ms apart | Requests are refused. |
| All nodes of a cut-off minority are paused together for over 1 s | They refuse until they hear a majority. |
| Originals that a move left behind are to take their place again | A majority of them needs a `vouch` each, or its `copy` files deleted. |
| A node is stopped for 30 s beside a dead one | It needs the dead one, or a `vouch`. In 0.4.0 a clean stop was good for any time. |
| A `vouch` gives up on the holder of a seal | It takes effect 30 s after the node's start. |
| A folder from a trial of some nodes is put back | Its ranges wait until that node is stopped, and may need a salvage. |
| A node restarts | It waits for two more exchanges with its peers, 150 ms apart, or for 2 s in a cluster of one. |
| A leader freezes within 0.6 s of the end of a long cut of each follower | The failover takes up to 8 s. |
| A leader in a cluster of five or more was paused for over 1 s | Its calls wait one more round trip. If it never runs for that long, they wait about 14 s for another leader. |
| Over 256 callers are being refused on the binary port | One may be closed before it hears `busy`. |
| A range of two voters and no learner loses one during the upgrade | `vouch --alone` waits for format 5. |
| A bill from before a restore is made again | It gets `too_old` if the cluster lacks its key, or if keys were lost and this one has been used anew. |
| The TypeScript client uses any `fetch` but Node.js's own | A write that was refused as `busy` ends `unknown` or `voided`, up to 2 s later. |
| A node restarts as a learner beside a dead member | It is ready only once that move is given up. |
| A needed voter's round trip is 0.55 to 1 s | A call always takes two round trips. |
| An admin change in doubt is overtaken, or the directory changes leader | It ends `unknown`. |
| A far caller has its turn at a limit | Nearer callers' changes of it are `busy`, for three of its round trips and a second at most. |
| A scope's bill has no answer while its process exits | The rest of its work is only logged, even if the cluster returns. |
| A node is silent | A revocation takes 1.2 s. It is answered `unknown` while a range's majority is silent. |
| A range of two voters and no learner loses one, and the directory is lost too | Only a salvage is left. |
| The directory is down | A wrong token gets `busy` in place of `unauthorized`. |
| A limit or token is changed, or a node drained or removed | It takes one more round trip, or two from the HTTP clients and the command line. A move or a `vouch` takes one more. |
| An HTTP client meets three silent nodes in a row | It spends the rest of its timeout on the third. |
| A leader has lately answered late, also after a pause | A call that cannot be decided is refused later, by twice as long as those answers took. |
| The heap is small | Wide batches get `busy` sooner. |
| Every clock steps, or the whole cluster sleeps | Requests are refused for as long as the step was, 10 minutes at most. |
| A node with credentials is cut off for about 12 s | It answers `busy` to every token but `admin.token`. |
| A commit or record waits for a scarce budget | It gets `unknown` in place of `busy`. |
| A hot limit at full load | Its p99 was often longer, in some runs several times; see the [journal](cost-of-0.5.md). |
| Each sync of the log | It takes at least 4 KiB, so checkpoints come sooner. Each busy peer adds a small record every 150 ms. |
| A Java program goes on counting 2 s after SIGTERM | Each `use` waits for its bill. |
| The blocking Python client | It was 5% to 40% slower, in two noisy runs. |
| `kill -9` | The log's last lines may be lost. |

## 0.4.0

### Upgrading

1. Upgrade from 0.3.0 one node at a time. You can [go back](../docs/operations.md#restart-or-upgrade) until the last node starts on this
   release, which begins cluster format 4.
2. From 0.2.0 or 0.1.0, stop every node and start them all on this release. Their data and backups open as they are. To avoid that
   outage from 0.2.0, upgrade to 0.3.0 first.
3. Before the nodes, replace any Java client of 0.1.0. Version 1 of the binary protocol is gone, and that client now fails with
   "it speaks protocol version 2, and this client 1".
4. The Python and TypeScript clients need nodes of 0.2.0 or later, and a proxy must pass on their `Accept` header. `backup` needs nodes of 0.3.0 or later.

| If you | Then |
|---|---|
| Grew the cluster from one node | Before upgrading, make the first node's `seeds` name another node. Only then can its old disk find out that it is old. |
| Grow from one node | First restart it with `seeds` that name a new node. Until then it admits nobody. |
| Run two nodes | To restart one while the other is down, use `vouch`. |
| Change a node's peer address | Wait until the upgrade is over: nodes of 0.3.0 believe any copy. |
| Use TLS | Check the dates. A node does not start with an expired certificate or authority, or one that `node/ca.pem` has not signed. |
| Have many callers | Check `ulimit -n` and the heap, which now [bound connections](../server/bounds.md#connections) too. |
| Share a node's machine | Set `index-memory-mb`. Its default is now half of the memory, not a quarter. |
| Read a 429's `Retry-After` | Expect none when no wait helps. |
| Take backups | Do not go back to 0.3.0 after a run, which makes the folder format 3. |
| Restore | Log each limit PUT, DELETE and grant with the time of its answer, for [`restore --changes`](../docs/backup.md). Do not repeat them afterwards. |
| Use `restore --limits` | Give the limits as they were in the end: rows that differ from the backup are now applied. |
| Use `restore --work` | Log one line for a scope, or one for each call that billed. A key and its `record:` key are two calls. |
| Split a hot workspace from a program | Allow the call 30 s, or repeat it. |
| Read `bench` reports | Expect null CPU figures if a node's time is unknown (`cpu_lacks`). Parts from 0.3.0 cannot be merged. |

### Changes

Keys and time:

- A copy of a data folder that starts at another address can no longer take a live node's place, which lost acknowledged keys. It writes the file `copy` and stays unready.
- A node that starts at a new peer address takes 3 s longer to rejoin, 10 s if a seed is silent, and 30 s if its old address is. A process that was replaced while frozen or cut off exits.
- A range's only replica waits after a restart for another member, its seeds or `vouch`, so a disk from before the cluster grew decides no key again.
- Any minority of a range's machines may be suspended together, and decides nothing by the old time. With five replicas a decision takes one more round trip.
- A machine that was suspended together with another follows the majority's time after 5 s. It could keep the old time for good.
- Holds expire on a cluster whose clocks were ahead when it was founded, and were set right before its first use.

Restores:

- New: `restore --changes FILE` makes limit changes and grants again, in order with the work. Allowed work no longer becomes overage after a change of plan, and no grant counts twice.
- `restore` lists the periods that the work takes past a limit, and counts the open holds that a salvage lost.
- A line of work with a scope's total bills what the scope did after its settlement. A line within an hour of a DELETE in the backup is no longer refused.
- A logged grant stays in the period that its `period_start` names, also under other zone rules.
- Scoped reservations have `decided_at` (`decidedAt`) in all three clients.

Connections:

- A peer's TLS link is kept whatever arrives behind its handshake, and a socket closes at once after a bad TLS record.
- A crowd of callers can no longer use up a node's files or heap. Unfinished TLS records and handshakes count as callers' memory.
  A node whose own files pass `ulimit -n` says so, and no longer blames its disk.
- A binary caller that ignores its window can no longer starve a node. A connection whose requests queue unread has its window cut, and is
  [refused](../api/protocol.md#flow-control) if that does not stop it.
- A leader with a round trip of up to 3 s is reached by the Java client and through other nodes, with or without TLS. The Java client allows 4 s to connect, and 8 s for each of TLS and the hello.
- A node warns for 30 days before its certificate or authority ends. After that it is not ready, and logs why.

Room and ranges:

- A follower that runs out of disk or index memory is left behind, and catches up when keys expire. Expiry frees a disk with no byte free.
- `status` lists nodes without room (`full`) and is `degraded`. A range with no majority that has room refuses new keys; resends, reads and settlements go on.
- Snapshots, merges and restarts keep to `index-memory-mb`, and freed filters go back to the system. With default settings, a 16 GB server has index memory for a day at 30,000 keys a second.
- Idle ranges sleep, once every node runs this release. Three nodes with 10,000 idle ranges each take 3 to 5% of a core. New metric: `replicas_asleep`.
- With many ranges, replicas take turns at electing after a power cut, and a failed node's idle ranges elect behind those in use.
- A range's copy is sent by a follower, once every node runs this release. Flushes, checkpoints, merges, copies and backups rest as a node fills up, so a repair or a backup takes longer on a full node.
- When at least three nodes, and an eighth of all, fall silent together, their replicas are rebuilt after 10 minutes, not 30 s. `tallyhall remove` ends the wait.
- Charges, reserves, commits and releases cost a leader less, and checkpoints of open holds take half the CPU. Splitting 800,000 open holds 32 ways pauses their range for about 10 ms, up from 7.
- A busy node with a quick disk syncs its log on the decision thread. The thread metrics count that time under `decision`, not `log`.
- Ranges are [placed](../core/placement.md) by what they would cost each machine, so a slow one leads less. New metrics: `price` and `fullness`.
- A hot range has its three nodes to itself, and is split a slice at a time, to nodes that have room. Its `split` answers after some seconds.
- A handover of leadership needs no election, once every node runs this release. Callers wait at the successor.
- In an overload the oldest call is served first, across resends, and the backlog waits in the clients. The median wait during one is higher.
- A node spends spare CPU on short waits, so one with room shows about a fifth more CPU a decision. `--turn-micros 1000` gives about the old cost on four cores.
- Light callers are no longer paced, and a paced caller's answers are held for 2 ms at most.
- Brief overloads no longer make nodes copy replicas.
- With the directory down, a node more often finds a range that was split meanwhile, and a node that was cut off still rebuilds lost replicas.

Answers and tools:

- A denial's `Retry-After` is the time until the amounts fit every limit, through a reset or the expiry of holds. It is current on a replay.
- Of several full limits, a denial names the one that resets last, once every node runs this release.
- The Python and TypeScript clients take a decision that does not repeat its workspace and key for `unknown`.
- Callers of `/metrics` and of `/v1/admin/{nodes,status,ranges}` who ask at once share one answer.
- `GET /v1/admin/ranges` has `partial`. A node that restarts while the directory is down learns the other ranges from its peers.
- The console counts a hold only in its own period, and labels a reservation's time as such.
- `bench` learns the cluster's time from the `Date` header, and completes although nodes have died. Its `unpaced` callers can `record`. New workloads: `brief`, `brief-slice`, `small-machines`, `variants/node-of-fleet`.
- `POST /v1/testing/slow` delays TLS handshakes too. `bench/keystore/run HISTORY` works again.

## 0.3.0

### Upgrading

Upgrade from 0.2.0 one node at a time. You can [go back](../docs/operations.md#restart-or-upgrade) until the last node starts on this release.

| If you | Then |
|---|---|
| Split workspaces hundreds of ways | Check the [heap](../docs/sizing.md#the-heap) first. |
| Bill overage apart | Export past periods again once every node is upgraded, and correct those invoices. |
| Take backups | Run `backup` once with this release, which mends a folder that lacks keys if the cluster still has them. That run copies everything, and 0.2.0 cannot read the folder afterwards. |
| Copy the backup folder | Do so as the folder's owner. |
| Back up over slow disks or links | Lower `--mb-per-s`, which is now for each node. |
| Restore | Give the new nodes the old `retention-hours`, and use `restore --work` in place of `lookup` and `record`. |
| Alert on `under_replicated` | Read `directory_under_replicated` too. |
| Read usage with `at` | Expect that it can be empty. |
| Read `lookup`'s answer | Tell a denial by `decision`, not by `limit`. |
| Reserve for streams | Use `withStreamReservation` (`stream_reservation` in Python). Call `extend` on the hold before a pause of over a minute. |
| Close a client | Catch [the exception](../clients/README.md#work-that-could-not-be-billed) for unbilled work, and make its `bills` later. |
| Match record patterns on Java's `Request.Decide` | Use its accessors. |
| Give Python's client both `ca=` and a `transport` | Give the transport `verify=` instead. |

### Changes

- A hot workspace waits far less on small servers, and a decision takes less CPU; see [Performance](figures-of-0.6.md).
- A hot range is led from its quickest replica, a split spreads with a third fewer copies, and a leader on a slow link completes its handover.
  Calls that reach a new leader just before it serves wait for it, and are not refused.
- Nodes exchange fewer packets, and commit in fewer turns. `turn-micros` defaults to 200 to 2,000, by cores, peers and load.
- On Linux a node uses epoll and BoringSSL, and its background threads give way to callers.
- A restarted node with 512 MB of heap or more serves while it rehearses, and `--warm-up-seconds` defaults to 16. An idle node takes under half the memory.
  A busy one's heap grows to half its maximum, at most 2 GB, and keeps the last 10 s of keys.
- `attempt_seconds` samples one attempt in 256, not 64.
- `status`, listings and the console stay complete when the directory is down. `under_replicated` no longer counts the directory.
- The console shows leaderless ranges first and in red, lists the largest holds first, and links an expired hold to its record.
- Batches stream over HTTP/1.0 too, as behind nginx. `deploy/` has settings for nginx and HAProxy.
- A backup reads many nodes at once, and keeps earlier backups (`--keep-hours`, `restore --before`). `--mb-per-s` is now for each node, and 100 by default; it was 32 in all.
- A `vouch` reaches a wiped node that is back on its first disk.
- Overage is a debt. A release, an expiry, a commit below its hold, a raise or a grant turns it into `used` before anything new is allowed, and
  `remaining` subtracts it. It used to stay, so a customer far below a limit could be billed overage and spend that room again.
  The rule begins when the last node is upgraded, and covers stored periods too, even `final` ones; `used + overage` does not change.
- In a split workspace, a record on a used-up limit now waits for the workspace's first range, and can get `busy` or `unknown` while that has no leader.
- Usage reads and exports have no row for a period that ended before its limit was first put.
- The console and the `lookup`, `commit` and `record` commands lead with all the work billed. They used to show only what fitted the tightest limit.
  For work decided once every node runs 0.3.0, `lookup` names the `limit` that it passed.
- A split workspace stops at its share of a node's memory. Its limits, grants, holds and ranges count together, so a new limit, a grant or a `split`
  can now be `busy`. Its limits count for more, most of all by the minute.
- A node whose machine was suspended no longer decides by the time at which it stopped, once every node runs this release.
- A range that cannot decide without a snapshot no longer waits for those of other ranges, once every node runs this release.
- Reads and changes that wait for a slow node no longer get their workspace's decisions refused as `busy`.
- An expired hold stops counting after 250 ms, not 500, so that the promised second holds beside a leader whose clock lags.
- One huge charge no longer slows a split workspace's other calls for 8 s.
- A node that a range had left no longer takes an old snapshot of it from a deposed leader. Beside a damaged disk, that could give the range two leaders.
- `status` now advises a `vouch`, and it is accepted, when a node is lost and the replica with the best log comes back on an old disk. The range used to stay down.
- `status` no longer keeps advising a `vouch` that was already accepted. That could hide the one that the range needed.
- A node on a slow link no longer stalls when many of its replicas need a snapshot.
- Each backup proves its keys complete against the cluster. One node's wrong clock, or a restore into a cluster that was already being backed up, used to leave keys out silently.
- A damaged manifest no longer stops later backups, a salvage goes on past damaged keys, and `restore --check` works beside a running backup.
- Only its owner can read a backup, also an existing one after its next run.
- New: `restore --work FILE` bills your callers' log of finished work, each key once and in the period of its time. The old way, by `lookup` and `record`,
  missed open holds, billed the wrong month, and after a salvage could bill twice.
- A restore refuses a cluster with a shorter retention than the backup's.
- `restore --skip-damaged-keys` restores limits and usage beside a damaged file of keys. Where that or a salvage lost keys, a new key without `first_sent_at`
  gets `too_old` until they would have expired, and the command names the periods whose usage is not known.
- During a restore, and after an interrupted one, nodes are not ready, `status` is `restoring`, and a token still to be restored gets `busy`.
- A salvage no longer fails while claims wait for a lost range, or when too few nodes are left for a leader to learn the time.
- `vouch --alone` also restarts a range that lost a voter while it was removing another, once the removed one is back. `status` advises it.
- A range whose leader has damaged key records no longer stalls beside one dead and one slow replica.
- `simulate` also backs up, salvages and restores, in the share of its seeds that `--backups` gives.
- New metrics give each kind of thread's time on a core and waiting for one. `bench` reports them by second, and measures its parts' clocks against the cluster's.
- The server and the clients carry the release's number. Those of 0.2.0 say 0.1.0.
- A jump of all clocks just after a cluster's first decision is refused, even if the node that made it is lost.

### Clients

- The Java client takes less CPU, uses epoll and BoringSSL if they are on the class path, and sends resends oldest first.
  `Request.Decide` is a class with the same accessors.
- npm installs the TypeScript client from a git URL. New example: FastAPI.
- New: `withStreamReservation` (`stream_reservation` in Python) counts from zero. The plain scope bills an empty reply for its whole hold.
- A scope that has called `use` and is then silent for a minute, or for its time to live if that is longer, is settled as abandoned. Later work is
  still billed, but without a hold.
- A commit or record that a client gives up on is logged, and `close` throws those that it gave up on itself.
- In Python and TypeScript a repeated reserve no longer shows a hold as `open` after it has ended, and a slow name look-up only delays a call.
- TypeScript counts amounts and options that are inherited or are getters. It used to leave them out.
- Python refuses `ca=` beside a `transport`, which ignored it.
- The example gateway starts with a damaged log, and bills its whole lines.

## 0.2.0

**Upgrade all nodes together, this once:** stop them all, then start them on this release. Their data opens as it is,
and 0.1.0's clients keep working. A node of 0.1.0 is refused by name. Later upgrades go one node at a time.
Bold text below says what else an upgrade may need.

### Limits and billing

- Work that was done is always counted. Each limit takes what fits it of a commit's excess, and counts the rest as its new
  `overage`. So a roomy limit's `used` can now be more than the `amounts` in the commits' answers: **reconcile with
  `used + overage`**. Periods from before the upgrade have no overage.
- New: `POST /v1/record`, `owner` on a reserve, `replace` on a limit's PUT, and `GET /v1/workspaces/{workspace}/grants?key=`.
  Answers repeat their `workspace` and `key`, and `lookup` shows `shortfall` and the `limit` that denied.
- A PUT or DELETE that reuses an `Idempotency-Key` for another change of that limit is a `mismatch`. **Give each change its own key.**
- An `anchor` with an offset and no `time_zone` now resets on its own day of the month: `2026-03-01T00:00:00+01:00` used to
  reset on the 28th. A limit that was put that way keeps its periods, and the same body under a new key is now a `conflict`. **Add
  `"time_zone": "UTC"` to keep them, or `"replace": true` to correct them.**
- Near the end of a budget, a split workspace decides on one exact counter. A denial no longer waits for every range, and is never for an amount that would have fitted.
  While the workspace's first range has no leader, such calls can get `unknown` where they got `busy`.
- Frequent usage reads of a split workspace share their work, so one may wait up to 50 ms longer.
- A raise no longer lowers the current period's limit, which could take away a grant.
- Periods are logged, so nodes with different or updated JDKs agree on them. **Keep the JDK as it is until each upgraded node is ready:**
  0.1.0's log has no periods, and replays under the local zone rules.
- Expired holds no longer deny a charge, however many expire together. A workspace of any size can be copied to a new replica.
- The longest `retention-hours` that any node has holds for all, and raising it no longer lets a forgotten key be charged again.

### HTTP and the binary protocol

- The binary protocol is version 2, and negotiates. Upgrade the nodes before the Java clients.
- A node sets the pace and window of each Java client's connection. A backlog waits in the client, and a resend joins an identical
  request that is under way, so overload no longer feeds itself.
- A node and the Java client answer `unknown`, not `no_limit` or another "nothing changed", while an earlier try is in doubt.
- Pipelined HTTP requests run one at a time. **Use a batch or more connections to run calls together.** Nothing runs after
  `Connection: close`; half-closed callers and absolute targets are served; a repeated `Host` is refused.
- A 429 has `Retry-After`, every answer has `Date`, and `OPTIONS /` reports readiness. **If your HTTP library retries a 429 by that
  header, turn that off:** the same key gets the same denial. `expired` always has `replayed`.
- Callers that leave answers unread are disconnected when memory is short, and a slow name look-up delays no other call.

### Clients

- All three clients have `record`, `owner`, `replace`, `overage` and `include_deleted`. Upgrade the nodes before the clients.
- A scoped reservation makes its own `owner`, so overlapping scopes with one key no longer all run. **A program that resumes
  a hold after a crash** must now give the same `owner` each time, or it gets `conflict`.
- A scoped reservation extends itself, records its work if the hold expired, can return usage, and is settled on cancels and
  shutdown. **Work that relied on the hold's expiry** needs its own timeout. **Remove code that bills again** when a scope
  throws `expired` or `unknown`. In TypeScript, `await client.close()` before exiting.
- The Python and TypeScript clients batch calls that overlap, and a stalled workspace no longer delays the others. **A proxy must
  let `/v1/batch` through unbuffered, and a mock `transport` or `fetch` must answer it.** `AsyncClient` no longer sends through httpx
  unless it has a `transport` or a proxy, so **give it `transport=httpx.AsyncHTTPTransport(...)` if you trace or mock httpx**.
- `/v1/batch` streams its answers with `Accept: application/x-ndjson`. One workspace can no longer take all of a node's room for HTTP
  calls, and a refusal for want of that room is kept back for 1 s.
- A Python client can be used after a fork, and from several event loops.
- The TypeScript client answers `invalid` to an `undefined` amount, a mistyped argument or an unknown option, and no longer
  uses `redirect: "error"`, which edge runtimes refuse.
- Python and TypeScript take a proxy's error, an answer to another key, or a refusal after an attempt in doubt for `unknown`.
  **A test double** must answer with the fields that a node sends.
- The example gateway bills only what it delivered, also when it is stopped or killed.

### Running nodes

- Decisions take less CPU, most of all with many open holds, and a busy node no longer spins on a core. A hold with a long key counts for more of the heap.
- New: [`tallyhall backup DIR` and `restore DIR`](../docs/backup.md), online, incremental, and into a new cluster of any size.
  `--salvage` takes a range without a majority from its last replica. Backups have format 1.
- Workspaces, limits, grants and holds have a budget of a quarter of each node's heap, and get `busy` beyond their share
  of it. **Before upgrading, check `-Xmx` against [the table](../docs/sizing.md#the-heap):** 1 GiB has room for 55,000 workspaces.
- A node notices files of its data folder that are missing, of another age or from another folder, and recovers from its
  peers. The only replica of a range refuses to start, now also when a record file is lost. The folder has a new file,
  `control`, which a copy must include. **A node with peers no longer starts under another `--name`** than its folder's.
- A full disk no longer stops a node whose system messages are not in English.
- A jump of all clocks by over an hour ahead, or 180 days back, is refused; see `max-clock-jump-hours`.
- A node whose network, CPU or disk is much slower than its peers' hands over its leadership, and later its replicas. `status`, which
  is then `degraded`, and the metric `tallyhall_slow` name it. A node that has just started takes leadership gradually.
- A split shares its leadership at once and tells callers the new routes. Placement weighs busy time, and keeps ranges on sets of three nodes where it can.
- `/health/ready` is 503 on a node that sees no leader. `status` and `ranges` count an outage in full and mark stale figures.
  Copy `deploy/alerts.yml` again: it now pages when every node is down.
- Settings no longer keep quotes or trailing comments as part of a value. **Before upgrading**, look for those in `--config`
  files, and for backslashes, empty values and repeated lines, which now stop the node.
- `credentials` keeps the certificate's hosts, and needs the whole folder to renew. Remove hosts with `--drop-hosts`.
- `simulate` and `keybench` run only from a checkout, and the release has no `journal/`.
- The release runs on a JRE, and with a collector chosen in `TALLYHALL_JAVA_OPTS`. `dev` no longer hangs on SIGTERM.
- Elections finish beside a slow or starved node, and a frozen leader is replaced after 0.6 s instead of 0.8 s. Each node logs why a range has no leader.
- A node that is stopped with SIGTERM can start again while another is dead, with no `vouch`.
- A range no longer stops when both ends of a move are lost, or when a voter that missed a split is needed. A leader keeps
  its place if its successor has just vanished.
- A handover of leadership can no longer elect a second leader after its sender's disk is restored.
- `vouch` takes `--range`, says what it changed, and ends only the wait for nodes that do not answer. A damaged replica
  refuses it until it has recovered. `--alone` is refused while the range's learner is silent, and no longer implies a plain
  `vouch`. **Run the commands that `status` prints; a refusal is now 409.**

### Command line and console

- New commands: `limits export`, `export --ended-between`, `record`, `reserve`, `commit` and `release`; `--replace` for
  `limits set` and `limits import`. Invoice with `--ended-between`: one `--at` a month can skip or repeat a period.
- The CSV export has a last column `overage`, a byte-order mark if it has letters beyond ASCII, and a `'` before names such
  as `00123`. **A program that reads it** must skip the mark and drop a leading `'`, or use `--json`.
- `limits import` reads more spellings, skips `# ` comments, and refuses what it used to misread.
- The command line gets past a dead, hung or busy node, and says `unknown` when a change may still take effect.
- The console greys out stale figures, and its key look-up shows denials and grants.

### Bench

- `bench`, `bench merge` and `demo` exit with 1 if requests were left undecided, as `chaos` did. **Add `--allow-undecided` to
  runs that overload on purpose.**
- `bench` can call over HTTP, singly or in batches, and as callers that obey no pacing. It has `--set`, `--event` and `--tls`,
  events for slow nodes, disks and membership, and reports goodput and the time to recover. `chaos` also slows nodes.
- `tools/` is gone. **Use `bench/fleet`, `bench/keystore` (was `keybench`), `testing/fuzz` and `testing/planted-bugs`.** `simulate` and
  `keybench` run only from a checkout.
- The drills and the scripts that measured speed are now part of `bench`. **For `tools/drills/run NAME`, run `tallyhall bench workloads/drills/NAME.json`;
  for `tools/speed/run` and `tools/http-load/run`, use the [recipes](../bench/README.md#recipes).**
- A generator that is late for `--start-at` joins the run. Part files are smaller; **merge them with the release that wrote them.**

## 0.1.0

The first release. Every disk and wire format is version 1.

- Charges, reservations, checks and look-ups, exactly once by key, over HTTP/JSON and a binary
  protocol.
- Limits for every kind of period, with time zones, anchors, cuts and grants.
- Live splits and moves, escrow between ranges, and automatic balancing and repair.
- Import of limits from CSV or JSON, and export of usage for billing, deleted limits included.
- Clients for Java, Python and TypeScript, a command line and a console.
- TLS, scoped bearer tokens, Prometheus metrics and a systemd unit.
- `bench`, which audits a workload, and `simulate`, which runs clusters under seeded faults.
