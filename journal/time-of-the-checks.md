# The time of the checks

**The problem.** `./tallyhall test` took 1,989 s on an empty machine of 32 cores, against a limit of 1,500. Its parts took: java 1,945 s, planted 1,666, models 1,353 and upgrade 1,103.

**Now** it takes 1,067 s, in one run from a clean checkout. Another program had a third of the cores for the first 11 minutes of that run. Its parts took: upgrade 1,048 s, java 1,038, planted 822, clients 790 and models 437.

`./tallyhall test quick` took 325 s from a clean checkout, and 2,900 s of CPU, on 20 cores that it shared at a load of 95. It was not timed on 32 empty ones.

## Where the time went

The figures of CPU time below are single runs on the same machine while it was crowded, at loads of 60 to 190. Wall times from then mean little, and no change was timed alone in a full run.

| Finding | Change | Effect |
|---|---|---|
| After two minutes, a JVM of cluster tests had spent only a third of its CPU time in the test. Most of the rest went to the JIT. | Test JVMs take a node's limits on inlining (`test.compiler` in `pom.xml`). | Four seeds cost 353 s of CPU with the default compiler, 167 with these limits and huge pages, and 145 with the first tier alone and huge pages. |
| Each planted bug with a test compiled its module, and all before it, from nothing. | All bugs share one compilation through hard links. Only the patched files are compiled again, and the JVM stays in its first tier. | Most cost 10 to 14 s of CPU, and few over 45. |
| 25 planted bugs searched for a seed, each in a cold JVM. | 21 of them name a test. Four stay with the simulation, so that CI still shows that its audits work. | The three that seed 1 catches cost 48 s each, and the one that needs seed 7 costs 118. |
| Two planted bugs ran two whole classes of slow tests. | Each names one method. | One fell from 289 s of CPU to 16. |
| Error Prone takes 450 s of CPU, mostly one module after another, and every test waited for it. | It runs on a copy, beside the tests. | Tests start after 106 s. It costs one more plain compilation. |
| Maven tests a module only after those that it depends on. | The tests of `range`, `node` and `server` run beside the others. Those of `cluster` have eight JVMs, and yield less than the simulation's 32 threads. | No part but `BenchTest` ends later than 850 s. |
| The models' 780 s of CPU ran in one thread. | Five run at once. | They took 437 s in place of 1,353. |
| The clients' scenarios mostly wait, and took over 900 s after the other steps. | They run in three parts, each with its own cluster, beside the other steps. | The longest part took 599 s. |

**What moved to the release checks.** For 20 of those 21 bugs, the proof that the *simulation* catches them is now only in `./tallyhall hunt`. The other, `single-cluster-admits`, needed 151 seeds, and now has its test in both. CI plants the same 105 bugs as before.

**Not done.** `work-is-billed-late` has no direct test. Two classes and a new case at midnight all missed it, probably because the ledger's replay places a plain line by its own time.

**What stands in the way.** The machine is full for the first 830 s. Two chains remain after that: `BenchTest`, which needs a quiet machine, and the upgrade, which first builds seven releases in turn.

## Tests that depended on real time

To find them, each client's tests ran while their processes were paused at random, on a crowded machine.

- One row of the scopes' table had [three races, of which one was the clients' own](bugs/late-read-answer-keeps-forgotten-key.md). With random pauses between its steps it failed in 6 of 14 runs, and then in none of 150.
- Python's and TypeScript's scripted nodes were called with timeouts of 100 to 500 ms, so a pause of the process could use up a call's time. They now have a clock on which each request takes 10 ms and nothing else takes any. With frequent pauses of 120 ms, TypeScript failed in 2 of 9 runs before, and in none of 12 after. Python's were changed by reading, and passed under pauses both before and after.
- The Java client's tests passed three times under pauses of up to 0.8 s. The tests of real nodes were not run under pauses.

On a kernel with `sched_autogroup_enabled`, `nice` and the idle class count only within one session. A hunt in the idle class took 12 of the 32 cores from the checks.

## The planted bugs that CI leaves out

All 79 ran on 62a3bcc3f, with the search cut to 120 seeds where `./tallyhall hunt` allows 20,000. Their tests caught 20, and the simulation caught 58, the last at seed 85. **`move-needs-three-of-four` was missed by those 120 seeds.** It was not searched further.
The 20 bugs that CI now gives to a test were not searched for in the simulation on this build, nor were the others marked `--test`.
