# The floor of a call, and polls

At twice the main job's load the hot leader fell behind. We set out to halve its threads' time for a call, and to raise the peak to 1.3 times 0.8.0's. **Both were missed: a plain call is 4% cheaper at best, and the peak is unchanged.**
The largest excess lay elsewhere. A leader that falls behind is polled, and a poll cost its decision thread as much as three calls. It now costs less than one.

Times are from `experiments/CallHarness.java`, in ns a call, on a 32-core Intel VM at a load of 20 to 60, unless a table names the quiet EPYC VM. The harness has one node and no sockets.

## What limits the peak

`experiments/peak-threads.py --seconds 5 --connections 8` ran 0.8.0 and `d45ad635d` in turn on the EPYC VM. Some 400 commits of fixes lie between them, and **they cost nothing that shows.**

| Thousands of decisions a second | 0.8.0 | `d45ad635d` |
|---|--:|--:|
| One limit | 1,953 on a robbed host; 2,364; 2,435 | 2,267; 2,303; 2,428 |
| 40,000 workspaces | 1,651 on a robbed host; 1,857; 1,956 | 1,832; 1,905; 1,808 |

About 22 cores are busy: 6.6 for the nine decision threads, 5.3 for I/O, 4.7 for the driver, 2.9 for flushes and merges, and 0.9 for the logs. The decision threads are the fullest, at 60 to 86%.
With twice the calls in flight the busiest ran for 80% and waited for a core for a tenth more, and the peak rose by a tenth at most. In single runs on a robbed host, no beat and a fourth lane showed no clear gain, and two lanes lost a fifth.
We did not find why 0.8.0 is slower than 0.7.0. Its larger table of names is not the cause: with 16, 256 and 2,048 places, decoding 40,000 workspaces' calls took 784, 737 and 766 ns.

## Why a plain call stays dear

We sampled the harness's decision thread by instruction. Its 66,000 samples fell on **4,300 cache lines of code, or 275 KB.** Only three instructions had 1% or more, and all were loads that miss.
Such loads are about a fifth of the time, and most overlap already. The rest is spread evenly over methods of 2 to 12 KB each. So no change of data's shape can halve it.

A real leader at 128,000 attempts a second kept 62% of its four cores busy. The Java code of its decision and I/O threads was 29% of that, and the kernel, TLS and the machine's tunnel were about half.

## Polls

Under overload, answers to reserves come late, and each resend then [polls the replicas](polls-of-replicas.md). On 24 servers at twice the load, polls were a sixth to a quarter of all attempts.
Each poll listed the unapplied entries again and searched two hash sets of positions for each. Each entry was decoded into commands first, which added 300 ns to every call once anybody polled.

| With syncs of 12 ms | No polls | 5% of holds polled | 80% polled | A poll then, µs |
|---|--:|--:|--:|--:|
| Before | 2,262 | 2,655 | 3,000 | 6.1 |
| Flat sets of keys, read as rows, and one list for a batch | 2,188 | 2,407 | 2,308 | 2.8 |
| Before, in another run | 1,965 | 2,277 | 2,616 | 5.4 |
| ...and a batch's holds are loaded together | 1,973 | 2,065 | 1,884 | 1.5 |

The means count polls as calls. A split workspace's polls seldom follow one another in a batch, so `Polls` now gathers each range's for half a turn. In 32 slices a poll took 7.9 µs at first, 4.4 after those steps, and 2.6 with this one.

## The other steps

| Step | Gain by itself | Cost |
|---|---|---|
| A range gets its new calls a run at a time, under one guard, and open calls take neighbouring slots | 2,932 and 2,922 → 2,816 and 2,795. With 40,000 workspaces 2,659 and 2,597 → 2,565 and 2,556 | With a lambda for each run, short runs were 3% slower |
| Filed tables stay for 30 s, not 10 | At 85,000 keys a second, reads of files fell from 39,366 to 1,822, the readers' time from 190 to 20, and the decision thread's by 2%. Waking readers, which the harness lacks, was 3.7% of a real one | Up to the same ten tables of 15 MB, so such a node keeps about 85 MB more. At twice that rate the ten tables are the limit, and reads fall by only a quarter |
| A filter's first bit is tested as its line is loaded | Probes of 128 keys took 247 against 430, and 272 against 308 with fewer files. Those of eight keys were unchanged | **On the EPYC VM probes are a tenth slower,** by about 20 ns, as when it [first lost](decision-cost.md). It stays because the gain elsewhere is larger |

## All together

0.8.0 and the final code ran in turn on the EPYC VM, six cases at once. Its speed drifted by a fifth between runs.

| The decision thread | 0.8.0 | Now |
|---|--:|--:|
| The hot mix, 250 calls a turn | 1,642; 1,625; 1,363 | 1,528; 1,602; 1,448 |
| Plain charges, 2,000 a turn | 996; 1,109; 867 | 1,020; 949; 904 |
| The mix with syncs of 12 ms | 1,737; 1,882; 1,567 | 1,810; 1,670; 1,619 |
| ...and 80% of holds polled | 2,364; 2,336; 2,065 | **1,690; 1,614; 1,451** |
| The mix with those syncs, in 32 slices | 2,593; 2,616; 2,263 | 2,596; 2,488; 2,310 |
| ...and 80% of holds polled | 3,164; 3,107; 2,600 | **2,292; 2,422; 2,176** |

Only the polled cases lie outside 0.8.0's range. The I/O thread took 673 to 835 for the mix before, and 736 to 795 now. A call in one of 32 slices costs half as much again as an unsplit one, since its entry has only about nine.

The peak was run again in turn, as above. The host took 4 to 50 core-seconds of each run, and the new build was still rehearsing beside the load.

| Thousands of decisions a second | 0.8.0 | Now |
|---|--:|--:|
| One limit | 2,066; 2,138; 2,270 | 2,113; 2,177; 2,151 |
| 40,000 workspaces | 1,446; 1,640; 1,737 | 1,675; 1,565; 1,879 |

## What lost

| Trial | Result |
|---|---|
| A row is answered without reading its call, a resend's record is loaded with its group, and a look-up's segment is found once (`experiments/answers-without-calls.patch`) | 2,769 against 2,704 |
| Sorting each 64 calls by their kind | 2,368 against 2,444, which is within the noise |
| No unrolling of loops, no safepoints in them, AVX2, prefetching further for allocation, type speculation | Nothing beyond the noise |
| Inlining larger methods; the parallel collector; huge pages for the heap | 5 to 6%; 10%; 7%, each at [its known price](cost-of-a-call.md#what-lost) |
| The client sends each 8 KB of a burst at once (`experiments/early-flush.patch`) | One pair of runs on a robbed host, which showed nothing sure |

**A ring of primitives from the frame to the answer was not built.** The first trial above removes every read of the call on its way out, and gained nothing. We take that as a sign that the way in would gain little too.

## Wrong guesses

- **That the fixes had slowed the call.** They had not.
- **That the profile to study was the usual load's.** It has no polls. The counts of answers in the overloaded runs showed them at once.
- **That misses which a profile shows can be removed one by one.** Each of the three in the first trial had 1 to 3% of the thread, and the code that avoided them took as long.
