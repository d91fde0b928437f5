# The retry storm

## The problem

After a freeze of 5 s at 70% of capacity, HTTP callers with a timeout of 100 ms heard almost nothing, while the leader kept deciding. The node refused none of their calls, and answered all too late.
[Earlier cures](impatient-http.md) throttled by lateness alone, and so did harm behind a slow disk.

## The rule

**A node takes on only what it can answer in time, and the rest waits where waiting is free.** Binary callers have a window for that. HTTP calls now wait in an `HttpIntake`, whose [rules](../server/README.md#callers-with-short-timeouts) are in the manual. How the rest is kept away depends on what slows that caller:

| Caller | What a refusal costs the node | So it |
|---|---|---|
| A client that batches | Almost nothing, if it is not parsed | Is refused whole, and told when to come back and how many calls to bring |
| A pool of connections that names no timeout | Over half as much as a decision | Is kept waiting, which takes that connection out of play |
| One that hangs up and connects again | More than a decision | Is put off by the kernel, whose queue of connections is cut to two |

Callers that name no timeout count as patient until a tenth of their calls are replays or lose their callers. Treating them as impatient from the start would lengthen a patient caller's tail after every hiccup.

The intake replaced each request's polling for room, the gateways' own refusal, and a client's leaving a full node for its refusals. `Credit` keeps its constants, and the intake brought about as many. **So there is one rule, but two controllers.**

## How it was measured

`bench/overload/run` puts three nodes on one core. C is what patient callers of the same kind get. **The machine was a crowded VM, on which C moved by a factor of two or three within a minute.** So trust the large differences, and no narrow ones.
Most options were compared in a shorter trial: a freeze of 1 s under 3 C, and then the goodput over 4.5 s at 0.9 C, with C measured before and after. Each figure is one run.

A node there needs depth. With 30 ms of calls under way, patient callers got about 0.65 C, and with 50 ms about 0.85 C. Three JVMs on one core pay for each turn and packet in cold caches.

## Batches

| Design | Goodput over C | Why |
|---|---|---|
| Release 0.8.0, after a freeze of 5 s on a quicker machine | 0.00 in five runs, and 0.11 | |
| A bound on calls. The client sends every 40 ms, and its batches shrink by their refused share | 0.24 to 0.54, and 1.10 once | Batches of 5 to 8 calls. Half the answers were late |
| ...with the newest first at the node | 0.38 to 0.50 | The leader's own callers had the shorter trips, and squeezed the others' bound to its floor |
| ...and the wait in the socket counted | 0.28 to 0.45 | The two controllers swung each other, from 40 calls to 1,200 and back within a second |
| Whole batches take turns, two at a time | 0.68 to 0.87 | One controller. Refusals are not parsed |
| **...one large batch at a time** | 1.03 to 1.44, in seven runs | A large batch costs less for each call than the patient callers' small ones |

Reports, extensions, releases and commits [later left the pace](bugs/intake-dropped-what-was-still-wanted.md). Side by side, that gave 0.52 to 1.05 in place of 1.02 to 1.51, in four runs each. It stays, since a pause let holds lapse.

A first prototype also refused whole batches, with a fixed pause of 200 ms. It paused all of a client's workspaces, and bounded only callers that named a timeout.

## Single calls

The generator's pool sent its oldest call first, and so each with no time left. No node can cure that. Behind a standing queue it now sends the newest, and every wait is counted as before. **A caller's own pool that keeps the old order will still starve itself.**

| Design | Goodput over C |
|---|---|
| Release 0.8.0, after a freeze of 5 s, with the former pool | 0.00; one run with no pool kept 0.48 |
| Calls beyond the bound are held, and started when there is room | 0.16 to 0.58 |
| ...only when nothing is full | About as much, but patient callers then stayed held, and got a third of C |
| **...a few in each interval, and only while answers are still going unheard** | 0.39 to 0.85, and 1.67 once |

| Callers that hang up | Goodput over C |
|---|---|
| The intake alone | 0.00 in six runs. Each connection was dead when it was accepted |
| A short queue of connections, restored after 250 ms without a hang-up | 0.08 to 0.19. The callers that were put off came back together |
| **...which doubles every 0.4 s instead** | 0.59, 0.74 and 0.86 |

While that queue is short, anybody's new connection to that port may take seconds, a probe's included. Before, it waited behind up to 4,096 dead ones.

## A queue or a slow way

The bound falls only while something is full. On real servers that is rare: a healthy I/O thread runs for 39% of its time and waits for 38%, which `Fullness` does not count as full.
On one shared core it is nearly always true, since turns get smaller as the load falls. Behind a slow disk the core was 80 to 96% busy at a tenth of C. So the bound also learns how long a trip takes with few calls, or while nothing is full, and never aims below that.

| Behind 60 ms for each sync, at 800 to 2,500 a second | Share heard |
|---|---|
| No intake | 0.73 to 0.79 |
| The way is learnt only at the floor, from all answers | 0.54 to 0.78 |
| ...from new decisions only, since replays need no disk | 0.49 to 0.79 |

A trace of the last showed a node that was full only now and then, and so never reached the floor. Learning while nothing is full came after it.

On 24 servers, with HTTP batches at 285,000 a second, the usual p99 was 52 ms with the intake and 66 without, in one run each. After a zone's cut the other two zones kept all callers, and tipped over in both builds. Sending callers on when a quarter of a node's peers have far more room [gained nothing there](limits-of-0.9.md#http-batches-and-a-zones-cut-on-24-servers-missed), and is now `experiments/callers-follow-room.patch`.

## The binary protocol

These are **modelled**, in `OverloadTest`.

- **A program that repeats `charge`** never drained a backlog of 5 s on a node of 1,250 calls a second. Remembering each key's first try did not end that by itself: 200 least windows held 320 ms of work, and refusals took 40% of the node.
  A place that rests after a refusal gave a worst p99 of 17.7 s. Keeping the place of a call that is 5 s old gave 14.1 s, against a deadline of 15.
- **A slow node with slow followers** never drained either, even with no new calls. Its least credit of 1,024 calls made each trip longer than the timeout, and no poll was in time. That credit now shrinks while calls queue for 45% of their timeout, and the backlog is gone in about 10 s.
  Sending decided resends newest first, or into a third of the window, changed nothing. Bounding that credit by the timeout outright would bring back the [starved node's collapse](checks-of-0.8-tail.md#the-windows-of-a-starved-node-shrank-to-nothing).

## The judge

Its first form let patient callers miss 9 of 18 cells. Three causes were found. Each round left holds of an hour open, which filled the workspace's memory until no reserve was allowed.
C was measured once, while the compiler still ran. And other programs on the nodes' core were not counted as theft.

These single runs are of the last few builds. **They do not pass the judge.** A void cell is a miss in which the generator lagged or the core lost its speed. The generator had two cores, and not four.

| Caller | `slow`: heard | `freeze-0.5` | `freeze-5` | `overload` |
|---|---|---|---|---|
| `http_batch` | 75%, right | 0.68 C, wrong | 1.04 C, void | 0.80 C, right |
| `http` | 100%; 39%, void; 93%, right | Not run | 0.38 C, void | 0.67 C, wrong |
| `http_hangup` | Not run | Not run | Not run | 0.44 C, void |
| `python` | 102%, right | 0.69 C, wrong | 1.03 C, void | 0.76 C, right |
| `node` | 97%, right | Not run | 0.00 C, void | 0.65 C, void |
| `java` | 98%, right | 0.28 C, wrong | 0.72 C, void | 0.86 C, void |
| `java_charge` | 104%, right | 0.73 C, right | 0.43 C, void | 0.86 C, void |

The last two cells of `node` are from an early build, and its generator was full. `http_nowait` ran no cell, and patient callers were not run on the mended judge.

**In the first run of `http` behind a slow disk, the usage rose by 104 more than was heard or in doubt.** We infer that these were calls of the round before, whose closed connections the short queue had put off. That was not traced, and two later runs had no such excess.
The queue is now cut only when hang-ups go on for 0.8 s.

## What it costs the main job

Both builds ran in turn on an empty machine of 32 cores, with eight nodes. The host kept the later build's cores waiting five times as long.

| | Before | After |
|---|--:|--:|
| `hot-split.json`, cut to 32 s: the median, ms | 6.0; 5.8; 5.8 | 5.9; 6.4; 5.9 |
| ...the worst second, ms | 32; 19; 33 | 22; 49; 50 |
| `retry-storm.json`, cut to 29 s: drained after the stall, s | 2.7; 3.1; 3.1 | 3.1; 2.8; 3.1 |

## Wrong guesses

- **That a refusal for each call is cheap enough.** It is parsed and answered, and the many small batches that follow cost more than the storm.
- **That a listener accepts 16 connections in a round.** It accepts one, so a full thread's queue of connections stands for seconds.
- **That a full core means that fewer calls would be answered sooner.**
