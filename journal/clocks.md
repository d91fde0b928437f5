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
