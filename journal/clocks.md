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

Each rule in `MajorityClock` answers one execution:

| Execution | Rule |
|---|---|
| A thawed node reads replies that waited ten seconds in its socket. | A sample is a reply to its own question, within 500 ms. |
| A is wrong and dies; then B goes wrong the same way. C holds A's last sample and B's new one: two of three. | A sample lives 3 s, and a change of over 500 ms must be supported for 5 s. |
| A node restarts alone, on a wrong clock. | Silent voters count against every time, so it has none. |
| A node with no replicas has no peers, and would be its own majority. | It borrows voters from the directory's sample, or the directory's own. |
| One node is down and a second is wrong. | Without a majority the offset stays, and the monotonic clock carries it. |
| Peers pass on what they were told, and an error feeds itself. | A sample is a peer's own clock, never its agreed time. |

With fewer than three nodes nobody can be outvoted, and a node believes its own clock.

## The wrong guess

The first version took the monotonic clock for the one thing that cannot lie, and had a test that a
cut-off node holds the time through a jump of its time of day. The simulation then put a machine to
sleep, as a suspended VM or a closed laptop does. The monotonic clock stands still meanwhile. The
node woke believing the old time, and the 5 s delay made it defend that against its peers: it charged
an ended period, and made holds that were born expired.

From the inside a sleep and a clock that was set look the same: the two clocks move apart. So now
that makes the time unknown, until one peer confirms the old offset or a fresh majority gives a new
one. The node asks at once, so a step costs one round trip. The price is that a node that is cut off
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
| The clock is put right while a stale entry waits. | A leap forward ends the term, and unstored entries are dropped. |
| A needed follower is 3 s away, so every offer looks old. | Calls wait until a question sent after them is answered with a time that the leader has reached. A term begins this way, and offers only after a quick answer. |
| That wait makes every resend late too. | A key that has a record is replayed at once. Without this, one seed in 600 made no progress. |
| One follower's clock is days ahead. | A refusal changes nothing. That follower gets entries once they are stored. |
| A replica with an old disk asks what the leader has. | The report waits until offered entries are synced, since the asker may have acknowledged them. |

Nodes of 0.2.0 read none of these messages, so they begin with cluster format 3. A follower that has no agreed time judges by its own clock, which errs towards refusing.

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

Two sleepers also confirm each other's old offset, since one peer suffices for that. They then defend it against the majority for the 5 s that any jump
takes. That is left so: it delays only a range that elects one of them meanwhile, and demanding more peers would cost a node its time whenever its clock is set during an outage.

That first lasted for good in one seed. Each peer's message from the future renewed the doubt every 3 s, which emptied the samples and so restarted the 5 s, and the fellow sleeper always
answered first. A node that is waiting to follow a jump now takes no new doubt from its peers.
