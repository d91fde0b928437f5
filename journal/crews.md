# Crews: how a hot workspace is split, and how many servers lead it

## The problem

On 24 real servers, the hot workspace's worst second came within three seconds of its split in six runs of eleven. On 200 it was 2,507 ms.
The leader cut a slice at a time, and made every move itself. It lost calls, which are cheap, and kept its frames, which are dear:

| 0.7.0's hot leader, in two runs on a small rig | Before | First second | Second | Third |
|---|--:|--:|--:|--:|
| Thousands of calls | 45 | 40–41 | 26–31 | 12–19 |
| Thousands of frames | 6.5–6.6 | 5.7–6.1 | 6.2–6.3 | 5.9–6.3 |
| Entries proposed | 310–350 | 530–640 | 870–960 | 1,600–2,500 |

Left to itself, the service cut the workspace into 64 ranges at 20,000 calls a second, which tied it to the slowest server of the fleet.

## The design

[Placement](../core/placement.md#crews) has the rules. A split first cuts thirds, and hands two to the followers. From then on, a node that leads more than its part of the keys gives a slice to one that would then lead less.
Keys are hashes, so a slice's width says exactly what part of the load it has, with no noise and no lag. That replaced three kinds of haste, the slicing loop, the planner's mode for spreading, and four thresholds for sudden load.

| Choice | Instead of | Why |
|---|---|---|
| Each node acts on its own part, and the taker checks its own | A planner at home's leader | Home's routes to far slices are stale, and its leader is the busiest node |
| At least N servers means that none leads over 1/N | Counting the leaders | No node knows that count. The price is that 32 slices on "at least 9" may take 11 servers |
| A member moves only home, and the other slices follow | Moving a crew as a whole | The same rule gathers slices after a repair, a slow ramp or the end of an operator's spread |
| Hot means as much as three mean nodes | Any workspace with 20,000 requests a second | There can then be no more crews than sets |

## Which shape is the default

These are runs of `brief-slice.json` on 24 servers of four cores, on one set of machines within an hour. They are single runs, and the builds differ in more than the shape. Times are in ms.

| Build | Leaders at the end | The split's worst second | Median | Usual p99 | The fleet's usual p99 | CPU a decision, µs | Bare tail |
|---|--:|--:|--:|--:|--:|--:|--:|
| The old split, with the first credits | Not read | 6,128 | 32 | 66 | 58 | 86 | 32 |
| The old split, with later credits | Not read | 2,310 | 29 | 77 | 55 | 86 | 29 |
| Thirds, then eight servers; no credits | Not read | 1,794 | 42 | 157 | 87 | 87 | 34 |
| Thirds, staying on the crew; with relays, which did not ship † | 4 | 479 | 28 | 63 | 40 | 82 | 22 |
| Thirds, staying on the crew | 4 | 1,319 | 37 | 85 | 70 | 86 | 28 |
| **Thirds, then a thin spread** | 22 | 492 | 33 | 92 | 86 | 88 | 32 |
| The same | 18 | 317 | 31 | 72 | 67 | 88 | 32 |
| The same, with followers replaced sooner and the thirds rehearsed | 19 | 1,278 | 36 | 106 | 92 | 91 | 37 |
| The same | 21 | 2,621 | 38 | 176 | 120 | 93 | 32 |

† Its audit found violations from a fault in that build's credits, which was mended before they shipped. The other audits were clean, with nothing undecided.

In the last two runs a server and two or three generators lost over a core each, and the unsplit leader already had seconds of 400 to 620 ms. We cannot say whether the later changes or the machines made them worse.
**The goal of three bare tails is missed in every run.**

**Wrong guess: that a crew would have room.** Each member hears from all 200 callers, so a third costs its I/O thread about what the whole did. In both runs one member shed its slices to a fourth server, which the rule for lasting overload does.
A crew's usual p99 was 1.2 and 1.6 times the fleet's, and the thin spread's 1.1 to 1.5 times. The crew saved no CPU that showed. A claim also takes about three times a call's work, so a crew that is enough on an ample budget is not on a scarce one.

So **an operator's split spreads thinly**, over the emptier servers that are not clearly worse, and `servers` asks for any other number. A workspace that the service splits by itself gets a crew, and doubles it as its load needs.
That case has not run on real servers at the load of `brief.json`. Claims that last for 3 s count as load too. That does move records while budget is scarce, but only where the set could not carry the claims.

`peer-hot.json` reached 1,005,000 decisions a second on the 24 servers, with a clean audit. It had 8 leaders after 3 s and 20 after 8 s, and its p99 was under 100 ms from then on in most seconds.

## The machines matter more than the shape

The unsplit range's p99 was about 40 ms on a leader with a price of 0.6 to 0.8. At 1.1 it had seconds of 500 to 1,600 ms, and at 1.6 and more it collapsed for 20 s.
In one run all three replicas had prices of 1.6 to 2.2. The first rule for replacing a member waited 10 s, and compared it with the median machine, so it fired only after 30 s. The collapse ended when the new member took the lead.

A member is now compared with the best node that could take its place, for 3 s and the time of the copy. In the first five runs with that rule, two members were replaced before the split each time, and no unsplit leader collapsed. Credits came with the same builds, so that gain is shared.
On a later and worse set of machines, leaders with prices of 0.9 to 1.1 still fell seconds behind before the split.
With the same margin for a split crew, drifting prices replaced a member in the model within three minutes, which took 54 copies. So a split crew replaces only a member that is poor.

Balancing used to hand a hot range to a follower that was 15% cheaper. On real servers that happened twice in one run, there and back, and cost seconds of 457 and 174 ms. It now takes a follower that is cheaper by a third.

## What is left of the split

Decisions fall to a fifth to a half of their rate for 200 to 500 ms, from the moment of the cut. That was with the finer cuts at once. The backlog then drains as fast as the three have room. Four nodes on one machine show the same at 48,000 calls a second: 196 ms against a usual 20.

- In that run the leader lost nine compiled methods within 300 ms, and every replica lost `FloorCache.search` as it applied the cut. On real servers the compilers took 25 to 45% of a core on all three for those seconds.
- A new slice's calls wait for its followers to confirm the time, which took 55 ms there. The handover ended 130 ms after the cut. The model needs a few milliseconds for each.
- A profile of the leader showed no single cost.

A second set of 24 servers then compared the ways of cutting. Two or three generators were robbed in most runs, so the table gives what the five steadiest saw, and the merged figure beside it. The bare tail was 33 to 42 ms, and no audit found a violation.

| Worst p99, ms | The split's first three seconds | The next seven | The whole run, all generators |
|---|---|---|---|
| 0.7.0, when its leader could cut slice by slice | 96; 245 | 175; 115 | 1,028; 6,193 |
| 0.7.0, three more runs | 2,408; 3,195; 647 | 614; 2,621; 950 | 5,538; 3,342; 3,047 |
| Thirds, and the finer cuts at once | 938; 889; 1,851 | 2,195; 156; 191 | 6,193; 6,980; 2,195 |
| Thirds, and the finer cuts a second later | 109 | 260 | 881 |
| **The same, with no taker beyond its share** | 553; 167; 991; 2,834 | 2,146; 424; 496; 2,818 | 2,048; 946; 1,004; 3,097 |
| Two slices every 150 ms, one to each follower | 194 | 803 | 2,638 |

In the third row 69 and 3 calls of the first two runs were undecided, and in 0.7.0's second run 10. The last two runs of the fifth row also have 0.7.0's beat again.

**These runs do not show that the new split is better than 0.7.0's.** It is worse than 0.7.0 on a leader with room, and the ranges overlap where the leader has none. Seconds after the split's were mostly set by a taker that its host robbed as its load rose.

- **Wrong guess: that an overloaded leader could not wait a second.** Real leaders mostly counted as overloaded, and so cut at once, on top of the handover. Now all wait.
- **Wrong guess: that the compiler's traps were the whole cause.** One local run with no traps had 41 ms, but it also had the wait. On real servers both runs with no traps fell seconds behind before the split.
- Cutting by steps is the likeliest gain, since few calls wait at once and the followers warm up as their load grows. It had one run, of a version that copied slices twice. [A split by steps](split-by-steps.md) has since replaced the thirds.

After that we would let a child inherit its parent's confirmed time, and name the followers as the thirds' first leaders, so that neither step holds a call.

## A sudden workspace

`sudden-workspace.json`, cut to 29 s, ran in turn with `f12993c20` on one 32-core EPYC VM. The new build has credits too. Every audit was clean, and nothing was undecided. **Neither was normal within 3 s.**

| Build | Its cores waited for the host, s | The p99 in the first, fourth and ninth second, ms | Thousands of `busy` |
|---|--:|---|--:|
| Old | 394 | 2,884; 6,783; 3,736 | 8,219 |
| New | 154 | 5,407; 3,817; 1,106 | 1,287 |
| Old | 97 | 2,703; 4,915; 2,490 | 5,947 |
| New | 38 | 3,195; 893; 287 | 517 |
| Old | 2 | 582; 47; 151 | 487 |
| New | 5 | 1,139; 281; 141 | 82 |

The runs rank as the host's load does, so only the last pair compares the builds. There the new one was under 100 ms after 4 s, and the old one after 3 s. The new one still had three leaders after 2 s, when the old had six.

## What the model found

| Fault | Change |
|---|---|
| Balancing copied whole thirds of a million requests a second, in the moment before their rate showed them to be hot | It never copies a range that alone outweighs a mean node. A rate that leaps is not smoothed |
| Takers were overfilled while the giver knew only five of them, and passed slices on | For 3 s nobody gets more than its part |
| The emptied crew gave away all but three slices each, and then took 33 replicas of other ranges | A spread that nothing needs makes no taker fuller than its giver |
| A brief surge then made copies, since the giver had long been over its part | Its patience runs only while it has a taker |
| Counting every workspace's frames once let balancing put all of a busy workspace on one node | They are counted once only in a crew |

## Not done

- A crew's ranges are still cut at 2 GiB, so a day of keys makes about 128 groups on three servers.
- A workspace that cools at night is balanced like any other, and gathered again the next day. Only the wait for the copy's time damps that.
- On one machine, `hot-split.json` with 8 nodes had worst seconds of 26, 23 and 34 ms, against 24, 21 and 21 before this work and others beside it. The goal was 15.
- Whole-cluster simulations reach an operator's `servers`, but no rate that makes a crew. `CrewTest` and `FullFleetTest` run those rules on fake ranges.
