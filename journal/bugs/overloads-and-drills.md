# Three overloads and four drills that looked like faults

A model tried these again, to see whether a collapse outlasts its cause. It had four cores of a crowded machine, so the figures say nothing of speed. Nothing was changed, and every audit was clean.

| Run | Result |
|---|---|
| `variants/flood.json --scale 0.3 --duration 65`, three nodes on one core | At five times the peak, goodput was 66% of it. One second after the flood, all was decided again, and stayed so for 33 s |
| The same for 36 s | 44%, and still failing when the run ended 5 s after the flood. Other work may have shared the core; that was not shown |
| `variants/sudden-workspace.json --scale 0.25 --nodes 3`, cut to a tenth after 15 s | The nodes decided about 50,000 of 75,000 a second, and drained the backlog 10 s after the cut. 304 of 1.4 million were undecided |
| `last-drop.json --scale 0.05 --protocol http` | It recovered from its cold start. When the budget ran out it nearly stopped for several seconds, and its backlog was falling when the run ended. 8,559 of 240,000 were undecided. Not traced |

`last-drop` was run once more in that way, after a control with a roomy budget (`--set groups.quillbyte.limits.0.cover=10`), at load averages of 20 to 25 on 32 cores.
The control failed too: 31,048 of the hot workspace's 240,000 were undecided, against 54,969 with the budget that ends. So the test machine cannot tell the fault from overload, and it has no case.
Nor is it ruled out: the control worked off its backlog, while the other's grew again once denials began. Both audits were clean.

On a quiet machine of 32 cores it did not happen, in three alternating pairs of 0.4.0 and cdd9a7ae: nothing was undecided, and the worst second's p99 was 84 to 94 ms against 77 to 111.
Each run took about 530 s of CPU in 97 s, so the earlier runs, on four shared cores, were plain overload. Once denials begin, one node's I/O thread is 90% busy, so this load has little headroom over HTTP.

## Three overloads in virtual time

Three overloads were seen only in large benchmarks. Each now has a small test that is expected to fail. The tests show a likely cause, and nobody has confirmed that the benchmarks had no other.

| Test | What it shows | Why it stays |
|---|---|---|
| `OverloadTest.afterAnOutageOfFiveSecondsANodeWithAFifthToSpareMeetsADeadlineOfFifteen` | After an outage of 5 s, the worst second's median wait was 12 s and its p99 was 25 s. | Callers pause between attempts, and a node can order only the calls that it has. To keep room for absent ones it would have to refuse new calls while it is idle. That was not tried. It has since been [fixed](../credits-for-callers.md) for single attempts and the Java client's `send`. Two further tests show that it stays for `charge` and over HTTP. |
| `BusySubjectsTest.andIfTheyDoNot` | Nodes with room for 8 calls carried 2,000 a second with keys that name their subjects. With other keys, 516 of 2,000 were undecided. | Such a key is bound in one range and decided in another, or a resend under another subject would be charged twice. |
| `FairReadsTest.soIsOneBesideResendsThatDoNotSayHowOldTheyAre` | A read that comes after the flood is refused with it. | Until the disk has been read, a new key that passes a filter looks like an old one. A true `first_sent_at` tells them apart. |

## The drills

`grow`, `split`, `hot` and `roll` miss their steps on one machine, as they do on 0.4.0. This is from reading them beside the placement code.

- `even` wants each node's requests, led and applied, within 25% of the mean. Placement evens out work at each node's *price*, which on a shared machine follows its neighbours.
  Once prices are measured it leaves a gap of 30% in leaders' work alone, and of 74% in stored load (`Tolerance`). So a cluster can be at rest, as [the manual](../../core/placement.md#balancing) says, and fail the drill.
- `hot` allows 5 s for three leaders. A split waits for 3 s of load, and a handover needs a follower with less work.
- On a quiet machine `roll`'s restarts took 33 to 35 s, and 37 s on 0.4.0. So they have not become slower.

The drills are unchanged, and the README lists them. [Sudden load](../sudden-load.md) has the causes that were found later.

## Tests that flip with other changes

A model looked for a fault of the balancer behind them. `RefusedDemandTest` [had one](overloaded-followers-take-no-lead.md). `FullNodeTest` had [one of another kind](damaged-node-reports-to-itself.md), and no other in four rounds of new seeds.

`SpreadTest` has none. Its split was run on 60 seeds, and looked at after 10, 20 and 30 s. In each the ranges outside the sets and the peers no longer changed after 10 s, and no node led more than 10,003 requests a second, of a mean of about 8,300.
52 runs left no range outside the founders' sets; the others left 1, 1, 1, 2, 3, 3, 4 and 5. The last two were traced. Slices go one by one to the emptiest node, so one set got nine and the first set seven.
`Regrouper` then declined to fill that set further, and its followers passed a replica back, both as designed. All eight runs ended no less even than most of the others.
So the old bound of three in each run is one that the design does not keep. The run with 5 also breaks the test's bound on peers, so a change that reshuffles its eight seeds has about one chance in seven of failing it.
