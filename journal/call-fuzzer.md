# A fuzzer of legal calls

## The problem

Three ways in which one workspace could end 0.7.0's nodes, and one in which it could freeze them, took only legal calls. Three were found by random programs on real nodes, whose runs cannot be repeated and take minutes.
The project's own random tests compare with a reference, so they keep to the amounts and calls that the reference models.

## The design

`CallFuzzTest` has no reference, so it can make any call. Each seed runs on the range module's rig, with a follower that applies each entry from its bytes.

- `FuzzedCalls` makes the calls. Each seed leaves out some kinds and triples others, and chooses whether it has extreme amounts, odd calendars, soft limits and rollover. An even mix rarely builds up one kind of state.
- `FuzzedRun` puts leaps of time, splits, merges, new leaders, stalls, lost mail, purges, restores and an upgrade from format 7 between them. A *flood* is one call under up to 4,200 keys, and a *habit* is one change made up to 150 times.
- A seed fails on any exception, on an entry of 20 million steps, on a call that stays undecided for a minute without a fault, on replicas that differ, on a restore that loses work, and on an answer that breaks `AnswerLaws`.

The simulation was the other candidate. It has real logs and stores, but a seed takes about 4 s, where one here takes under half a second. The rig's store keeps records until the run expires them, which is the worst case for a purge.
A restore here has no callers' logs, and there is one workspace. The simulation covers those.

CI runs seeds 1 to 100, which took 43 s. For a hunt:

```sh
mvn -B -q -pl core/range -am test -Dtest=CallFuzzTest -DfirstSeed=1000 -DfuzzSeeds=5000 -DfuzzLargePercent=0
```

## It finds the known faults

We ran it on a build from before the wallets' fixes, with the rule for purged records taken out too.

| Fault | Seeds that failed, of the first 450 or so |
|---|---|
| A purged key ends the leader | 10, from seed 27 |
| A look-up names another meter | 8, from seed 31 |
| A restore drops overage | 16, from seed 8 |
| Summed transfers overflow, and a read throws `holding 2 of 0` | Seed 446 |

The restore's fault is caught when the work is lost, before the call that would throw on it. The first version missed the overflow in 200 seeds. It needed larger floods, a grant before them and a read after them.
The cubic end of many anchors was found by an earlier version, with an entry of 54 million steps in one of 500 seeds. So only a hunt can be relied on for those two, and each has a test of its own.

## What it found

| Fault | Cause |
|---|---|
| After a restore, `limit` and `used` read above 2^53 - 1. | A refund of the greatest amount lay beside other work. |
| No replica could read its range's image, in 3 of 6,000 seeds. | A limit of 1,000 years had a period that ended before 1970. A purge noted it, and the reader refused negative instants. |
| A leader threw "applied its proposals out of order", in 1 of 6,000. | A plan's apply submitted a step after its term had ended, and the replica led again by then. |
| An entry took 59 million steps, and another 25, in 500 seeds. | Each of a subject's pending refunds visited all the others. |

After the first three were fixed, 4,000 new seeds without floods or habits passed.
