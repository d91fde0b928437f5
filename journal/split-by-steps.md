# A split by steps

In a busy cluster the slices now [stay on their crew](spread-or-stay.md), and a [dear server gives its slices up](bugs/slow-server-keeps-its-slice.md).

## The problem

An operator's split of a hot range first cut thirds, and handed two to the followers. A second later each of the three cut its third, and copied the slices away ([crews](crews.md)).
On 24 real servers the worst second then took 300 to 3,000 ms, where a usual one took 70.

A p99 ignores what touches under 1% of a second's calls. One slice of 32 that is held for 20 ms is 0.06%, so five cuts and five handovers fit in a second unseen.
The limit is therefore a split that no second shows, if it takes about six seconds and fills no server.

## The method

All runs are of `brief-slice.json` on the [rig of 24](rig-of-0.8.md), at a bare tail of 28 to 39 ms. Trial builds traced three things in steps of 200 ms:

- Each generator's router counted its hot attempts by server: how many, how long, and how many took over 60 and 100 ms.
- Each server counted its turns, and their longest.
- Each server noted every cut, learner and handover.

That says which server made a slow second, and what it was doing. It also shows when all the slow calls were one robbed generator's.

## What the traces showed

| Finding | Evidence | Change |
|---|---|---|
| Cutting one slice off is hardly seen | The first two seconds of the first run had 92 and 86 ms, after 79 and 78 | A step cuts the last 32nd |
| Ranges that gather on a full leader are | With no taker in sight, it led 12 ranges and began three copies. Its turns took 30 ms, and that second 737 ms | Only one slice waits, and a leader makes two copies at once |
| A child asked for the time first, which held its calls and took cold branches | On one machine the leader lost seven compiled methods of the backlog, the time gate and Raft within 150 ms of the cut. On the rig it lost two such, and none after the change | A child offers its time at once if its parent does |
| Takers differ more than their fullness says | At prices of 0.6 to 0.85, a slice raised the mean attempt from 12 ms to 15–20. At 0.87 to 1.05, takers had seconds of 50 to 146 ms, and their hosts took up to 44% of a core | Only steady machines of the quicker half get slices |
| The mean load hid the room that a spread needs | The leader's 130,000 calls share 12,500 frames, and spread thinly each has its own. So at first no node was within the mean, and later slow ones were | The share is that of a mean node *after* the spread |
| Five handovers in 100 ms bury a follower | 2,076 of its attempts took over 100 ms | One in 140 ms |
| A follower that had just joined the crew got seven slices on top of its own work | Its fullness reached 32,600, and one second 387 ms | A follower with other work needs room, as any taker does |
| The leader learned of the operator's wish up to a second late | The first slices went to followers, and then moved again | The order carries the version of the settings |
| Placement itself took 5% of the leader's time on the decision thread | Most of it measured each slice's traffic again after every step | Only the tick measures it |

## The runs

These are single runs, in their order, and each build has the changes that the runs before it led to. The first nine ran on one set of machines. Times are the hot workspace's p99 in ms.
The *steady* figures are those of the five generators that lost least to their hosts. No audit found a violation or a wrong denial.

| Build | Worst of the 10 s before the split: merged; steady | Worst of the 20 s after it: merged; steady | Leaders at the end | What made the worst second after it |
|---|--:|--:|--:|---|
| Thirds | 126; 63 | 285; 272 | Not read | The thirds, and then the copies |
| Steps by the clock alone | 104; not read | 737; 582 | 20 | Ranges gathered on the leader |
| The same with followers first, and steps of 300 ms | 582; 545 | 2,425; 2,212 | 21 | The leader was behind before it |
| Steps that wait for takers, and quick takers only | 111; 109 | 1,139; 375 | 13 | One generator, and before that the full follower |
| Handovers one at a time | 59; 57 | 971; 163 | 11 | One generator. Its first 16 s had at most 125 merged |
| Takers up to 1.15 of the mean | 358; 84 | 414; 77 | 11 | Two generators |
| Quicker steps, with `--servers 8` | 553; 414 | 159; 136 | 11 | A taker with three slices |
| The same with no number, and a history of 10 million keys | 578; 418 | 840; 676 | 18 | An overloaded leader cut thirds, and made four copies at once |
| The same with `--servers 8`, and no history | 73; 71 | 696; 692 | 13 | A slow machine had to take a slice |
| Quick takers for an operator's number too, and two copies at once | 438; 418 | 1,892; 1,868 | 16 | A busy leader cut thirds, and a follower fell behind |
| The same, seeking a leader with room | 379; 299 | 301; 289 | 13 | Thirds again |
| **Thirds only while calls are refused**, with a trial for dear takers | 128; 86 | 655; 301 | 14 | A leader with no room; see below |
| The same | 258; 194 | 126; 99 | 12 | Not traced |

The last two also have the [shorter waits](call-trace.md). In the last, the unsplit range was seconds behind for its first 19 s, and 10 calls stayed undecided. We did not trace that.

**With a leader that has room, the split no longer sets the worst second. With one that has none, it still can.** One build differs from itself by more than most of these rows differ, so they show mechanisms and rank nothing.

The neighbours' usual p99 was 64 to 113 ms, against 89 in the run with thirds. A decision took 82 to 89 µs of CPU on the first machines, against 87, and 91 to 94 on the later ones. The operator's call now takes 6 to 11 s, where it took 1.4 to 3.2.

### On one machine

These ran in turn with `b3c24abb3` on an empty 32-core EPYC VM, with eight nodes and clean audits. The new build lacked the last row's changes.

| Workload | Build | The p99, ms | The cores' wait for their host, s |
|---|---|---|--:|
| `hot-split.json`, cut to 40 s | Thirds | 47 in the worst second, and usually 17 | 146 |
| | Steps | 54, and usually 12 | 70 |
| | Steps | 21 after the split and 25 before it, and usually 13 | 19 |
| `sudden-workspace.json`, cut to 28 s | Thirds | 803, 270 and 36 in its first three seconds, and 277 in its eighth | 7 |
| | Steps | 159, 45 and 25, and at most 38 after them | 5 |

So the goal of 15 ms is missed. In the run with 54 ms the leader's turns stayed short while its calls took 60 ms, in the seconds of the first copies. We suspect the disk that all eight share.
A sudden workspace is cut by the service and not by steps, so its gain can come only from the child's time and the cheaper placement. It is one pair.

## What failed

- **Wrong guess: that thirds are the quickest relief for a busy leader.** A third relieves little, since frames and not calls fill a leader, and a cold follower that meets 40,000 calls a second at once can fall a second behind.
  They remain for a leader that refuses calls, and were not compared with steps there.
- **Wrong guess: that one trap or one method keeps the compiler busy.** A taker's optimizing compiler took 20 to 40% of a core for five seconds, on hundreds of methods of handshakes, copies and JSON. The rehearsal had made only one to three rounds on those servers.
- **An even spread over eight servers as the default.** It ended with the lowest mean waits, but it must use takers that have no room. So the default takes only those with room, and the crew keeps the rest, which was about two thirds on a full fleet.
- **Seeking a leader with room** (`experiments/hot-leader-with-room.patch`). Leaders with prices up to 0.55 had at most 109 ms before the split on the steady generators, and those from 0.74 up mostly had 300 and more. So the patch no longer counts the quicker half as good enough.
  In its one run it did find the three cheapest machines, but it took six replacements, and the leader still had no room. It needs more runs.
- **A taker that turns dear hands its slice to a follower** (`experiments/dear-takers-give-up.patch`). Most of the slowest calls after a spread are on two or three such servers. The last two runs had an earlier form, which the model showed to be blocked by equal fullness.
  In this form the slices left within four seconds in the model. But the followers were then overfull and dearer, and gave them back. So a taker that turns dear keeps its slice until it is robbed or slow.

## What stands in the way

- **A leader with no room cannot afford even a step.** At a price of 1.08, the first copies made its compiler take a third of a core, and its host then took another third. It refused calls, and cut a third off.
- **A spread costs the fleet frames.** It adds up to 40% to all the frames of the 24 servers, and the usual p99 after it was up to twice that of one quick leader.
- **The number of leaders follows the fleet's room.** With no number from the operator, a fleet with no quick server to spare leaves the workspace on its crew.
- **A scarce budget can still make records move.** Claims count towards a crew's size, and a crew that has kept two thirds sheds slices once its claims last.
- The final build has not run with a long history, and no build has run with copies that take minutes.
