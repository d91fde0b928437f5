# A full load on cold nodes

## The problem

`last-drop.json --nodes 8` sends 100,000 requests a second to nodes that are 14 s old, and its first seconds had a p99 of 1 to 3 s.
After a power cut of 24 servers, a core of each went to compiling and to growing the heap, and the rehearsal later began beside the full load.

A model made these measurements. Unless a line says otherwise they are from 32-core AMD EPYC VMs that ran nothing else. *Stolen* is the seconds that the host took in a run.

## Where the first second went

Warm, the nodes and the generator need about 18 cores. These are the cores that ran in second 0 of 0.8.0, in one run.

| Threads | Running | Waiting for a core |
|---|--:|--:|
| The nodes' decision and I/O threads | 6.0 | 13.5 |
| The generator's lanes | 3.3 | 9.1 |
| The rehearsals | 6.9 | 1.8 |
| The nodes' compilers | 8.3 | 2.9 |
| The generator's compilers | 4.6 | 6.2 |

- **The rehearsal had outgrown its time.** Its best round had once taken 0.3 s. The first now took over 14 s here, and 6 of 24 real servers did not finish it in their 16 s. The profile is flat; scenes had been added.
- **Nothing gave way until that round ended,** so the rehearsal, the optimizing compiler and the heap's growth met the first load at full priority.
- **Claims came late in the round,** and yet every first call was a claim. The set-up's one huge charge had gathered the budget, and only another claim made home look at it again.
  By reading, a holder then needed seven writes in a row for an allotment of eight calls, and more rounds for each eightfold rise.
- **A heap that still grew at second 0 gave 9 to 12 s,** in all three such runs. Each was the first on a new VM, whose memory costs about 3 s a gigabyte to touch.
  We infer that the decision threads touch fresh pages too, since ballast grows the heap only once no page is free.

## What changed

| Change | What it gains by itself |
|---|---|
| The rehearsal rests for 95% of the time while a lane has over 512 calls under way or is 85% occupied. Rests do not count against its limit. Background threads give way from the first call | In a cut of 6 s, the worst second was 426, 532, 1,262 and 1,483 ms, and 9,961 on a new VM, against 815 and 3,277 before. Three of those five had another trial in them. It is not enough |
| A round has 1,300 steps in place of 3,850, and plays splits and claims first | On a crowded Xeon its first claims come after 3 to 4 s of CPU against 7.5, and a second round takes 5 to 7 s against 8 to 14. Of 24 servers, 23 began a second round, against 18 of another 24 |
| Home scatters a budget a second after a huge claim though no call follows, and any scatter deals out an eighth of the pool | Decisions in the first tenth of a second, of 8,000 sent: 1,070 to 3,184 against 0 to 264, with the other changes. Without only this one, two robbed runs had 2 and 115 |
| Such a pressed node grows its heap by 3 s of allocation, and by the rest later | Not shown apart. After the power cut the thread took at most 14% of a core, against 36% on other machines |
| A start has 96 MB of headroom in place of 48 | With 128 MB the collector took 0.3 s of a restart's CPU, against 0.7. The ports opened no sooner that three runs could show |
| `SweeperThreshold=50` | At the default, 11 long collections on 24 servers began under load only because code had been compiled. We did not count them again |
| `DONT_INLINE_THRESHOLD=-1` | A rehearsal makes 427 classes for method handles against 822, and a restart 129 of all kinds against 333. Warm rounds take as long |

A restarted node's optimizing compiler still keeps its priority until the node is calm.

A budget of a workspace with wallets is not dealt out. With an allotment at an idle holder, a claim from just beyond a credit's expiry is put off until home's clock gets there, which `OvertakenExpiryTest` showed.
The price of dealing is an entry on each holder for a scatter, and that a charge of over seven eighths of the pool must gather it again.

## Results

The builds ran in turn, and every audit was clean. The new one also has all other changes since 0.8.0.

| `last-drop.json --nodes 8 --duration 40` | 0.8.0 | Now |
|---|--:|--:|
| The warm-up's worst second, ms | 9,372; 1,507; 2,146 | 516; 160; 276 |
| The run's worst second, ms | 528; 91; 63 | 54; 68; 180 |
| Stolen | 37; 7; 12 | 17; 11; 39 |

0.8.0 had the new VM's first run, so the new build has no such run on a quiet host. On a VM that lost 541 s, a trial build's first run took 13.6 s.

| `hot-split.json --nodes 8`, cut to 36 s | 0.8.0 | Now |
|---|--:|--:|
| The worst second, ms | 31; 19; 23 | 16; 53; 29 |
| A usual second | 17; 12; 14 | 12; 22; 15 |
| Stolen | 136; 2; 73 | 14; 274; 5 |

**The split's worst second has not gained, and the goal of 15 ms is missed.** In five of the six runs it came within 5 s of the split's start. Four had a node's collection, but so have half of all seconds, and no single cause was found.
The compilers take 1.2 to 2.2 cores in the second after the split, against 0.3 to 0.9 before it.

The whole `hot-split.json --nodes 8` then ran on two more VMs. On the first, 0.8.0 began each pair, and the new build was a44c88626. On the second, 12cd2f393 began each pair. Every audit was clean.

| | 0.8.0, first VM | Now | 0.8.0, second VM | Now |
|---|--:|--:|--:|--:|
| The worst second, ms | 26; 23; 30 | 44; 18; 33 | 24; 19; 23 | 26; 30; 47 |
| The median wait, ms | 6.1; 4.7; 4.7 | 7.6; 5.3; 5.1 | 4.8; 4.8; 4.3 | 5.0; 4.7; 4.6 |
| CPU a decision, µs | 123; 119; 118 | 120; 127; 125 | 124; 117; 115 | 126; 124; 114 |
| Stolen | 145; 4; 27 | 268; 37; 44 | 9; 3; 2 | 51; 6; 2 |

**The new build lost five pairs of six, so this is probably a regression.** Its 47 ms came on a quiet host, five seconds into the split. The cause is not known. One earlier pair had 35 ms against 20 before any change for speed, so the fixes of 0.9.0 are suspects, as are the shorter rehearsal and the new placement.

**A restart on one machine has not gained either.** Three nodes with TLS and class archives shared 12 cores, and were restarted together under 40,000 requests a second from 730 callers.
The backlog was gone 5.6, 5.4 and 5.4 s after the last one's restart, against 5.7, 5.2 and 5.6.

One power cut of all 24 servers left 9,898 calls undecided, where 0.8.0 had left 155,801 on other machines. The backlog was gone 17 s after the start, and the rehearsal made no second bump.

## What lost

| Trial | Result |
|---|---|
| The optimizing compiler keeps its priority on a new node | 3,572 and 1,393 ms |
| Three optimizing compilers | 651 ms, in one run |
| `PerMethodTrapLimit=0` | A server throws away 115 compiled methods in 40 s of load, and 30 more around the split. Without traps one run on 24 servers had a worst second of 119 ms against 91, and 83 µs a decision against 80 |
| Half the calls in each round, in the old order | Only a quarter less time. A first round pays mostly for running code for the first time |
| A generator with only the quick compiler, as a diagnosis | Its lag in second 0 fell from 127 to 279 ms to about 34. The generator was left as it is |

**Wrong guess:** that the exhaustion throws compiled code away. A node loses about five methods then.

## What stands in the way

- **The second in which a budget runs out** still compiles about 150 methods of the claims' path, which takes the one optimizing compiler 2 to 3 s. It is busy throughout the rehearsal, and does not get to them.
- **A restarted server's compilers** take 1.3 cores at first, and 0.7 after 10 s. JDK 25 cannot store compiled code.
- **The generator's own cold start** is 70 to 130 ms of the first second.
