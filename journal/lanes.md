# Lanes

## The problem

One thread made all of a node's decisions. With eight cores it ran for 90 to 98% of the time while five cores idled, and a node's peak was the same on four cores as on eight.
Separate processes that stood in for lanes scaled while each had about 2.5 cores.

The risk was recovery. Boot notes, lives, copies, `adopt`, `vouch`, trials and damaged disks are all rules about one identity with one log.

## The designs

Only the last was built. The others lost on reading the code, and have no figures unless given.

| Design | Why it lost |
|---|---|
| Several processes behind a launcher | Three on one machine took 24 to 45% more CPU a decision, and 10.7 GB against 4.3. Callers need a connection to each, and operators need the same merging as below. |
| One identity over several logs | The boot note, lives, disk witnesses and readiness each tie an identity to one log, so each would need a second form. Placement calls the replica host directly, and would have to cross threads. |
| One log and one Raft thread, with ranges started and applied in parallel | It changes no format and copies nothing. But starting and applying are two thirds of the thread, so four workers could at most double it, and the record store would have to become concurrent. |
| One cluster for each lane, over a fixed part of the keys | The number of lanes is then fixed for life, and an existing folder cannot be divided. |
| **A lane is a whole member, under its node's name** | Recovery runs unchanged, once for each lane. What is left is to find every place that meant a machine where it said a member. |

## What had to learn the difference

| Place | Rule |
|---|---|
| Addresses | A lane's peer address is its node's with `/N`. One byte in front of a connection takes it to that lane's thread (`PeerDoor`), so there are no new ports. The binary address is the node's, and `LaneTable` picks the lane by position. |
| The directory | A drain, a removal or a new folder applies to all of a name's lanes. Members are counted by name. |
| Placement | `LaneRules` and `LanePairer`. Followers are balanced only among lanes of one number, or balancing and pairing would undo each other. |
| Clocks | One vote for each machine. |
| Founding | The plan gives every lane ranges, so a new cluster copies nothing. |
| Readiness | The first waits for all lanes. After that any lane will do, or the end of an upgrade would take every node out of its balancer at once. |
| Memory | Shared, and not divided: after an upgrade the first lane has all the data. Lanes tell each other their use every 100 ms. A workspace's fair share is judged in each lane, so one that spans lanes can take more of a node than half. |
| A single cluster | It still moves no replica, even between lanes. Otherwise an old subfolder could bring back a range that has moved on. |

## What the simulation found

Our guess was that rules which hold for each lane hold for the node. Of 1,150 seeds with lanes, these showed where they do not.

| Finding | Mend |
|---|---|
| A trial's folder took part in a lane whose real ranges had been idle, and in an empty lane | No lane heeds a node until all have compared histories with it, and a rival of one is a rival of all (`LaneVerdicts`). |
| A lane that had decided nothing followed a wrong clock, and then refused the right one | Lanes share their latest stamp. |
| A node lost its disk while a replica changed lanes. `status` counted two dead voters of four, and advised no vouch | A dead node counts once. |

Two more seeds were stuck beside a steady delay, as seeds without lanes were on that build. They were not traced.
In one other, a node exited as displaced after some files of one lane were swapped. A node now [asks its peers again](seeds-of-0.6.md#a-stand-in-outranked-its-original) instead.

## Figures

These are from an otherwise idle 32-core EPYC VM with one disk for all logs, by [`measure.py`](../experiments/lanes/measure.py). 0.5.0 and this change ran in turn, three times.
Each run timed 5 s after 7 to 12 s of warm-up, without the rehearsal, and every audit was clean. The new build also had that day's other changes, so a difference is not that of lanes alone.

| Closed loops, thousands of decisions a second | Runs | CPU a decision, µs |
|---|--:|--:|
| One node on 3 cores, 40,000 workspaces | 590; 613; 501 | 3.5; 3.4; 4.2 |
| ...on 12 cores, with four lanes | 1,506; 1,331; 1,260 | 4.7; 4.8; 4.7 |
| Three nodes of three lanes, 16 clients, one limit | 1,549; 1,462; 1,381 | 8.4; 10.7; 9.9 |
| ...PostgreSQL, 16 connections | 469; 440; 411 | 19; 19; 22 |
| The same on 40,000 workspaces | 1,157; 1,186; 988 | 12.4; 11.6; 13.7 |
| ...PostgreSQL | 478; 480; 425 | 24; 24; 26 |

| | 0.5.0 | With lanes |
|---|--:|--:|
| Median at 20,000 a second on three nodes (three lanes each), ms | 1.77; 1.71; 1.75 | 1.80; 1.79; 1.89 |
| ...CPU a decision, µs | 130; 122; 111 | 351; 378; 369 |
| 256 single HTTP calls at once on three nodes that share 24 cores (two lanes each), thousands a second | 85; 90; 81 | 72; 67; 65 |

**Every goal was missed.** Twelve cores give 2.2 to 2.6 times three, where 3 was wanted. The peak is 3.3 times PostgreSQL's on one limit and 2.4 times on many, where 5 was wanted,
and that is at one number of connections, which need not be either system's best. The median did not fall to 1.5 ms. Single HTTP calls fell by a fifth, and were meant to rise by half.

What the threads showed:

- At the peaks a decision thread ran for 53 to 69% of the time on average. So the limit was the fullest lane, the closed loop's 32,768 calls at a wait of 16 to 23 ms, or the generator. These runs cannot tell which.
  The generator takes about 4 µs a call with its audit, and its profile is flat.
- Under a light load each lane takes its own turns and makes its own syncs for a third of the calls. That triples the CPU, and nine logs share the disk.

Because of the HTTP row, lanes now begin at nine cores. That default has not been measured on those three nodes.

## Three small changes before it

Their gains were measured on prototypes, and not again by themselves.

| Change | Gain on the prototype |
|---|---|
| An I/O thread no longer sleeps beside a full socket. A frame of 32 KiB takes two reads, and only its end reported a backlog | One backlogged client: 471,000 to 486,000 a second, against 273,000 to 352,000 |
| I/O threads for half of the cores | Single HTTP calls: 45,000 to 47,000 a second with two, against 29,000 to 31,000 with one |
| No beat while cores are idle | The median at 20,000 a second fell by 27 to 54%, for 64 to 73% more CPU, on nodes of three cores |

A node's own threads cannot show that cores are idle: a fleet's node and a quiet one both occupy about 30% of theirs. So `Beat` also asks how busy the whole machine is, packets included.

## Since then

The generator was the limit of these peaks. [The peak](peak.md) has the later figures.
