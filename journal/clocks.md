# Agreeing on the time

Clocks decide periods, hold expiry and when a key may be forgotten. A clock that jumps two days ahead
would end periods and delete records, and nothing brings those back. It does happen: a CockroachDB
customer had a node eight hours ahead. Time never decides who leads, so a wrong clock may cost a
pause, but must not be believed.

## Options

| Option | For | Against |
|---|---|---|
| Trust the machine | Nothing to build. | One bad leader erases a day of keys. |
| Stop a node whose clock differs from most peers', as CockroachDB does | Simple, and loud. | A wrong clock becomes a dead node, and the next fault an outage. |
| Intersect intervals and use the own clock within them, as TigerBeetle does | Tight bounds. | We need seconds, not microseconds. |
| Take the time from the directory | One source. | Decisions would stop with the directory. |
| **Follow the median of an agreeing majority, as an offset from the monotonic clock** | A node that is two days off keeps serving, on its peers' time. | Costs one question a second to each peer. |

The voters are the node and its *peers*, the nodes that it shares a range with. They are the
nodes that it needs anyway, so a range with a majority nearly always has a time, and the cost does
not grow with the cluster. The question also carries load figures, so it is not an extra message.

## The rule

A node acts on its time only while a majority has confirmed it in the last 3 s. Until 0.5.0 it kept its time until it had been outvoted for 5 s, and
nine bugs came of that and of the exceptions around it.

Each node shows two clocks: its time of day, and the agreed time as its monotonic clock has carried it on. It supports a time if either shows it.
A time *stands* if a majority supports it, some node has kept it, and some time of day shows it. A node takes a time that stands at once, its own if it can.

| Execution | What answers it |
|---|---|
| One node's clocks leap ahead. | The confirmation is old by that same clock, before any timer runs. |
| One node is down, and a second's clock is set. | Its carried time still agrees. |
| One node is down, and a second runs fast. | Neither of its clocks agrees, so neither node has a time. |
| Most of the cluster is down, but one range has its majority. | Silent voters are left out, if one peer agrees, none objects, and one of them has watched that time pass. No record is dropped by it. |
| A leader and its witness, two of five, leap together. | After a gap of over a second, a leader [waits for answers](bugs/two-leap-a-little.md) that bear its time out. |
| Of four nodes one is down and one is wrong. | Half of the voters suffice if they outnumber the objectors. |
| A thawed node reads replies that waited in its socket, or a peer is far away. | A reply is an interval. Only one within 500 ms can give a time. |
| A node restarts alone, on a wrong clock. | Nobody has kept a time, and a new one needs a majority of all the voters' times of day. |
| A node with no replicas has no peers, and would be its own majority. | It borrows voters from the directory's sample, or the directory's own. |
| Peers pass on what they were told, and an error feeds itself. | A time of day must show it, and each count moves it to the median of those. |

A node that is a group's only voter, and has fewer than two peers, goes by its own two clocks. With more peers it [does so](bugs/last-node-has-no-time.md) only while it hears none of them, and drops no record.

## Steps of most clocks

When most times of day leave the kept time, either they were set or all those machines slept. If one time of day has stayed, the kept time stands, and
deciding goes on by it. If none has, nobody can tell, and nodes refuse. Either way the step is followed once it has lasted as long as it is large, ten minutes at most, and if it is
within [the limit](retention.md#jumps). A step back then never takes the time behind a stamp, unless it is over ten minutes. While the kept time stands the wait is at least 5 s, longer
than a vote lives, so that two nodes that go wrong in turn are no majority.

If most machines leap or stand still with both clocks, nothing tells that from the third node's doing the opposite, and it follows them.

## The wrong guess

The first version took the monotonic clock for the one thing that cannot lie, and had a test that a
cut-off node holds the time through a jump of its time of day. The simulation then put a machine to
sleep, as a suspended VM or a closed laptop does. The monotonic clock stands still meanwhile. The
node woke believing the old time, and the 5 s delay made it defend that against its peers: it charged
an ended period, and made holds that were born expired.

From the inside a sleep and a clock that was set look the same: the two clocks move apart. So now
that makes the time unknown, until fresh votes have been counted. The node asks at once, so a step costs one round trip. The price is that a node that is cut off
when its clock jumps has no time, but it has no majority either.

A leader with no time refuses everything, so after 3 s it hands its ranges to followers that have
one. If none has, `status` says so.

## A suspended machine

A paused virtual machine can stop both clocks, and then nothing inside it shows the gap. The node learned of it from the next heartbeat, and decided
by the old time until then: 15 of 20 seeds gave a wrong answer where no other leader could be elected meanwhile. Only a message that was sent after a
request arrived can show that the request's stamp is right.

| Option | For | Against |
|---|---|---|
| A lease on the time, renewed by heartbeats | Free. | The lease runs on a clock that stopped. |
| Compare with the caller's `first_sent_at` | Free. | A resend carries the old time, a read has none, and the caller may be on the same machine. |
| Check the followers' time in their acknowledgement | Free. | Too late: a majority has the entry. |
| Followers refuse an old stamp | Free. | The entry is on the leader's disk. Beside a dead follower only that log can win, so it is committed in the next term, also after a crash. |
| Ask the followers before each decision | Simple and exact. | A round trip for every call. |
| **Followers refuse, and the leader stores an entry only once they have not** | The answer comes before the follower's sync, so both syncs end together. | One more small message for each entry and follower. |

These were compared by reasoning; only the last two were built. In `TimeWitnessTest` a commit takes the same virtual time with and without witnesses.
On a beat the acknowledgement now mostly [stands for the extra message](turns.md#the-sync-inside-the-turn).

| Execution | Rule |
|---|---|
| An offer waits in a socket, or everything freezes. | An offer carries the leader's time at sending, not the stamp, so the next heartbeat offers it again. |
| The clock is put right while a stale entry waits. | A leap either way ends the term, and unstored entries are dropped. |
| A needed follower is 3 s away, so every offer looks old. | Calls wait until a question sent after them is answered with a time that the leader has reached. A term begins this way, and offers only after a quick answer. |
| A new leader's clocks have leapt, and it finds holds due. | It [stamps nothing](bugs/new-leader-stamps-before-it-is-witnessed.md) until its time has been confirmed once. |
| The near follower dies, and the next offer would cost the term. | An idle leader [asks first again](bugs/far-voter-slow-first-call.md). A leap before its time is confirmed ends the term. |
| Its clocks leap after a confirmation. | While it asks first, it goes by [no later time](bugs/small-leap-beside-far-voter.md) than its witnesses have shown. |
| Home tells the holders its time. | Only [a time that is in a log](bugs/notice-spreads-leapt-time.md) is passed on. |
| The calls' wait makes every resend late too. | A key that has a record is replayed at once. Without this, one seed in 600 made no progress. |
| One follower's clock is days ahead. | A refusal changes nothing. That follower gets entries once they are stored. |
| A replica with an old disk asks what the leader has. | The report waits until offered entries are synced, since the asker may have acknowledged them. |

Nodes of 0.2.0 read none of these messages, so they begin with cluster format 3. The check works both ways, and a follower that has no agreed time is no witness.

## Several machines suspended together

The rule above kept a stale entry off the leader's disk only. One follower's word put it on that follower's own disk, and a follower that had slept
with the leader found it recent. That follower then had the best log, and committed the entry in the next term. This was known and thought too rare
to matter. On real processes with five replicas, two machines that slept for 8 s while the rest could not elect decided by the old time in 8 tries of 11.
A learner, or either end of a move, can do the same in a range of three.

| Option | For | Against |
|---|---|---|
| Store it as tentative, and let the next leader drop it | No delay. | That leader hears three of five, and cannot tell whether it and the two silent ones committed the entry. |
| Followers tell each other what they witnessed | Half a round trip. | Twelve more messages for each entry, of a kind that 0.3.0 does not send. |
| Always ask first with five replicas | Exists already. | The same round trip, and every call waits at the `TimeGate`. |
| **Send the entry with the offer only to a follower that makes a quorum with the leader** | Only the leader changes, and three voters work as before. | With five, a commit takes one more round trip, though no more syncs. |

These were compared by reasoning, and the last was built. Every other voter gets an empty offer, and then the entry once the leader has stored it.
Any quorum has a member outside any minority, so the rule needs no case for learners or joint consensus. `TimeWitnessTest` tries every minority
that includes the leader, for three to seven voters with a learner or a swap.

Two sleepers can still confirm each other's old time while they hear nobody else. So a [repair](bugs/repair-makes-sleepers-a-quorum.md) must not lower the number of witnesses,
and a [move](bugs/move-makes-sleepers-a-quorum.md) makes the newcomer ask its peers.
