# What a scarce budget costs

## The problem

A split workspace with a scarce month and long holds had collapsed in three releases running. `variants/scarce-crowd.json` shows that at will.
It has 80,000 requests a second from 500 callers, 3,200 usage reads a second, holds of which a sixth outlast their expiry, two splits, and neighbours at 50,000.

These are single runs of `f12993c2` on an empty 32-core VM, with `--tls --jvm-option=-XX:ActiveProcessorCount=4` and clean audits.

| Workload | Worst second's p99, ms | Undecided | Reads unanswered | The neighbours' worst second, ms |
|---|--:|--:|--:|--:|
| `scarce-crowd` | Undecided from second 5 on | 1,831,403 | 158,148 | Undecided |
| The same with ample limits | 311 | 0 | 0 | 101 |
| `long-holds --scale 2 --nodes 8 --duration 60` | 352 | 0 | 0 | 77 |

During the first run the VM's CPUs waited 1,032 s for their host, against 20 and 6 s in the others, so it overstates the collapse. But four nodes on ten cores fell over in the same second at `--scale 0.5`, with 63,269 undecided, and held with ample limits.

## Where the time goes

Probes counted each stage of a claim, and a profiler sampled the threads.

- **The protocol does not stall.** In 50 s at `--scale 0.4`, home said `AGAIN` not once. A claim spent 5 ms in its holder's log, 3 waiting for its batch and 11 in the exchange with home.
- **A scarce call costs over twice the CPU.** `experiments/ClaimCost.java` runs three whole nodes on one thread. A call took 35 µs and nine steps, where an ample one takes 12 to 15 µs and three. The ends of holds are claims too, so 80,000 requests make 120,000.
- **Every collapse began in the second in which the budget was gathered.** The JVM threw away 41 compiled methods just then, nearly the whole path of a claim. The rehearsal had only a workspace with one limit and one meter.
- **Home's node fills first.** Under overload the exchange took 73 to 95 ms, and a holder's log 24. That decision thread was running or waiting for a core 96% of the time.
- **Reads feed the overload.** Once a census took over the callers' 100 ms, every read was sent again. Home then got 15,000 a second, worked out an answer for each, and nobody heard it.
- **A node with long turns could not catch up.** It started at most 256 claims a turn. On 24 servers, one that had fallen to 84 turns a second refused 21,000 calls in that second.
- **Any wait became refusals.** A range could park about 200 requests, which is 13 ms of its traffic. When home changed its leader, 24,339 calls were refused in that second.

## What changed

| Change | What it gains by itself |
|---|---|
| A start counts as three calls where claims are pending, in place of eight | See [below](#the-weight-of-a-start) |
| The rehearsal has a scarce workspace with three limits on two meters | 3 methods are thrown away when the budget is gathered, against 41. The compiler then has a fifth as much code to compile |
| Equal reads share one answer, and one look at their periods | Not measured by itself. Those steps were about 1% of the three nodes' work, but all on home's thread |
| Waiting commits are sorted only when somebody asks for the oldest | 4% of the profile |
| A holder with many expiring holds looks ahead four times a second, and not for each census | 3% |
| A new claim leaves out the usage proof, which has just failed to decide it | 2% |
| Loops in place of streams, and a hold's row is fetched with its verdict | Not measured by themselves |
| A batch of verdicts passes over the requests that home has put off, so a node may park 16,384 in place of 3,072 | `ClaimsTest` parks 1,400 calls of one range through a split's drain and a census. A range keeps at most 1,536: with 4,096, one entry of refunds passed its bound on work |
| Home reports a gap in a holder's claims | Not timed. A batch that is lost in a handover is sent again once the next shows the gap. By reading, it had waited 40 to 60 ms, and then went in two parts |
| One decision pays for a census, also if only the last census has shown it | See [below](#a-reserve-with-its-usage) |

Side by side on quiet cores, a scarce call took 28.5 µs against 34.8, and an ample one 15.1. That build lacked the last loops and the change to a new claim's prefetch.

### The weight of a start

The weight of eight dated from when admission did not see a backlog of claims. A weight of one, tried before callers had credits, did not help: `scarce-crowd` collapsed all the same, and `long-holds` had a second of 2,621 ms.
Three is about what a claim costs. These runs alternated on an empty 32-core VM, once each, with the options above and eight nodes. Both builds had probes, the other changes on this page, callers' credits and crews, but not yet the shorter beat.

| Workload | Weight | Worst second's p99, ms | The neighbours' | `busy` | Reads' p99, ms | The CPUs' wait for their host, s |
|---|--:|--:|--:|--:|--:|--:|
| `long-holds --scale 2 --duration 52` | 8 | 201 | 67 | 180,282 | 307 | 83 |
| | **3** | 112 | 38 | 2,112 | 80 | 14 |
| `scarce-crowd --duration 44 --servers 8` | 8 | 5,538 | 3,277 | 200,682 | 6,488 | 14 |
| | **3** | 142 | 77 | 10 | 199 | 26 |
| `last-drop --duration 24` | 8 | 33 | 18 | 88 | 35 | 1 |
| | **3** | 39 | 21 | 162 | 39 | 1 |

Every audit was clean, with nothing undecided and every read answered. Eight servers led the workspace at the end of each run. The CPU for a decision was the same within 1%.
The host disturbed the first run, and the third also had two changes of home's leader in its worst second. So the table may overstate the gain, and it needs repeating.
The callers resent as the files say, and so used the late answers that a router keeps for a resend. `--library-resends` was not run.

### Why these are safe

No logged command or image has changed, and no amount is decided in another way.

- The report of a gap only makes a holder send again what it has logged. Home judges each number once and in order, as before, and the Spin model already lets a claim arrive at any time and any number of times. So the model is unchanged.
- Two reads share an answer only if their requests are equal and both arrived before the census began. Each is still checked against the holds that were overdue when it arrived.
- A holder that does not look ahead promises less, so home may put off a denial that it could have given beside a silent holder.

The simulation loses messages between ranges, and catches `gap-skips-its-claims` in its fourth seed. `ClaimsTest` catches `reads-share-any-answer`.

## What was not built

| Option | Why not |
|---|---|
| Claims of one write: home logs the whole command, and the holder only the copy | By the profile it saves the holder's first pass, about an eighth of a call's CPU, and 5 ms of 19. But it puts more on home's thread, which fills first. Each new leader would have to fence its predecessor at home before it served a key, and the feed, backups and wallets all rely on the holder's log having every claim |
| A covered end is applied at its holder, and its room goes home as a sum | Its answer must still wait for home's log, or the next call could be denied wrongly. So must every replay of it, under any later leader. It would save about a tenth of the CPU, and no wait |
| Ranges on home's servers share one sync or one log | A node already has one log and one sync for all its ranges. The three writes follow from each other, so they cannot share a turn |

The wrong guess was that the three writes were the fault. They explain the median, but the collapse came from cold code, a cap on starts, a full thread at home, and refusals.

## A reserve with its usage

A read of a split workspace had to wait for a pace of 50 ms, unless home had decided four calls of its own since the last census. A lone caller with `include_usage` never gave it those.
Now any decision pays for one census. Home learns of other holders' decisions from their claims, or from the totals of the census before. An idle workspace is paced as it was, and so is one whose holders only deny.
The price is that a workspace that is both polled and charged may write an entry on every range for each decision.

One caller made reserves over HTTP on three nodes and ten quiet cores, for 3 s each way. These are the medians in ms.

| Ranges | Before: plain | With usage | After: plain | With usage |
|--:|--:|--:|--:|--:|
| 4 | 3.8 | 40.7; 40.7 | 3.1 | 7.9; 6.4 |
| 32 | 3.1 | 41.0; 41.0 | 2.1 | 6.6; 5.1 |

So it takes 2.1 to 3.1 times a plain reserve. The higher figure of each pair came first, with colder code.

## Grants beside slow turns

One busy workspace with grants had nearly stopped for 29 to 40 s after a fault on saturated cores. We stepped three nodes at 50 ms a turn, with 32 ranges, 4,000 requests a second, reports, a grant each second and a freeze of 5 s.
New calls went on, on 0.7.0 as well, so that stall was not reproduced. But a grant took up to 11 s, and commits and reads were put off for seconds.

By reading, that is the [far node's stall](bugs/far-node-slows-split-grants.md). Ends whose order matters advance by 250 ms of expiries in each round of about 13 turns, so they cannot catch up once a turn takes 20 ms.
Home would have to merge the holders' ends by their instants, and apply would have to check that order. That was not built.

## What stands in the way

- **Real servers miss the goal.** On 24 of them, `long-holds --scale 2` had 1,004 ms in the second after its split, 623 ms in one before it, and 87 ms in a usual second. With a weight of eight and an earlier form of credits, the split took 3,850 ms.
  In the run with 3,850, the leaders were already three quarters occupied, and the split added drains, copies and handovers. A handover answers `unknown` to every claim under way.
- **A scarce call still costs about twice an ample one,** and the rest of its profile is flat. We estimate that three servers carry about 60,000 claims a second, so a crew counts its claims when it works out its size. A scarce budget can therefore still make records move.
- **Home's thread takes about 2 µs for every claim** of the workspace, beside its own share of the calls.
- **Small runs on a crowded machine were mixed.** With the weight still at eight, `scarce-far` went from 237 to 210 ms. `last-drop --scale 0.35` went from 477 to 770 ms, while its neighbours went from 188 to 459. `scarce-split` and `scarce-hiccup` were not run.
