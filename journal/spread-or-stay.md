# A split in a busy cluster stays on its crew

## The problem

On 24 servers the hot workspace's worst second fell inside its split. At twice the load the other workspaces fell seconds behind after it.
A model read each server's threads, price and attempts by the second, and the placement's log. All real runs are single runs of `brief-slice.json`, so they show mechanisms and rank little.

## What the servers showed

| Finding | Evidence |
|---|---|
| The copies made the worst second, on the leader | While its first slices waited to be copied it led five ranges. Its decision thread ran for 62 to 66% in place of 36, and its I/O threads waited for 112% in place of 39. That second had 299 ms, and 203 in another run. Both also had a collection |
| A thin spread gains nothing there | With `servers` 1 the leader led one range until it had dealt out two thirds. The worst second was 74 ms and the usual one 37, at 77 µs a decision in place of 82 to 84 |
| At twice the load it overloads everybody | A slice costs its taker 8,000 frames a second on top of 27,000, and saves its giver almost none. The others' p99 stayed under 270 ms for six seconds. It then reached 2 s, as takers got second slices and their prices rose |
| A spread for the load asked for no room | The need was six servers, but the part was that of the operator's 32 |
| A leader's own load raises its price | It went from 0.73 to 1.15 within a second, so the whole range was handed to a follower at 0.66. That one soon had 0.98, and the p99 was over 2 s for four seconds |
| One copy sets off others | Nodes that see a copy narrow their gap. The servers installed about 270 snapshots in a run, and in the model two steady fleets of six made 60 and 75 copies in three minutes |

## The options

The model is `BusyFleet` at twice the load, with machines that are nearly full before the split. It has no polls or resends, so a full decision thread does not feed itself there.

| At twice the load | In the model: the others' worst second after the split, ms | On the servers: the hot worst second; the others' |
|---|---|---|
| Spread thinly | 1,726 on the one seed that we traced | 3,506; 1,966. In another run the unsplit leader had collapsed before |
| Give a slice only to a server that stays emptier than the giver | 110 to 116 on four seeds. Two others were overloaded before the split, and had 531 and 643 | 10,617; 541. Then past the deadline; 197. With other work on the call's path, 3,146; 255 |
| **The same, but a set that applies too much gives one slice to each quick server** | 166 to 264 on those four, and 511 and 531. Mostly eight or nine slices leave | 428; 379. Then 1,155; 492. Then 10,289; 692, where it was behind before the split. [These](rig-of-0.9.md#in-turn-with-080) also have cheaper polls |
| A second crew | Not built. Its servers would have 54,000 frames a second until their other ranges had been copied away | |

At one and a half times the load, the second row took the hot worst second from 4,358 ms to 541, on other machines and with other changes.
At the usual load the default had 125 and 91 ms. Earlier builds had 63, 92, 203 and 299 on the first machines. So no gain on a good day is shown, but the copies are gone.

**Wrong guess: that a crew of three carries twice the load.** One trace had it drain a backlog in five seconds. But each member still applies every slice, and now in 32 ranges. On slower machines all three decision threads stayed over 90% full, and the callers' polls doubled their attempts.
Fullness is mostly frames, so it called them no fuller than the others.

**Wrong guess: that an overloaded giver may give to anybody.** At that load the crew is always overloaded, so such a rule is the thin spread again. We saw that in the traces, and did not run it.

## The rules

[Placement](../core/placement.md#crews) has them all.

| Rule | Why so |
|---|---|
| With no number from the operator, a split spreads only if other work takes a third of a mean server at most | It is judged for the whole cluster. Judged by taker, a few slices leave, and the split pays for copies and keeps its crew too |
| A node counts a hot workspace's frames once, also when it is spread | A member with seven slices looked twice as full as it was, which raised the mean and with it every taker's share |
| The crew keeps its room during the split | Balancing used to be free to fill the followers just as their slices came |
| A copy that a drift could explain waits as long as the load has been steady | A wider gap would leave slow machines full during a ramp. Those six fleets then made 0 to 3 copies, with the workspace still spread |
| A price that has just risen moves no unsplit range for 5 s, unless it is poor | The follower's price was measured with little load |

## What it costs

- **A scarce budget now finds the workspace on three servers,** unless the operator gives `servers`. Its slices leave once the claims last, which takes as long as their records take to copy. Before, a busy fleet's crew kept a quarter to two thirds.
- While the workspace is split with no number, a poor member of its crew gives up its slices but is not replaced.
- A gap of up to about 85% of the mean can last a minute longer among unequal machines, unless the fuller one is overloaded.

## What stands in the way

- **A third in eleven ranges, beside 21 that it follows, fills a decision thread as the whole did in one:** 60 to 77% at 44,000 attempts a second, against 54 to 64% at 128,000. That is what a split into 32 costs a crew.
- At twice the load the pinned range is behind before its split, and no placement can help it.
- The first seconds of the cuts still make the leader's compiler take a fifth to a third of a core.
