# Backing up all the time

## The problem

A backup was one command, to be run every few minutes, so losing a cluster cost minutes unless its user kept logs of their own. The aim was ten seconds at 80,000 requests a second, with no such logs.

Running the old command in a loop came close on small data. Three nodes, a generator and the backup shared two busy cores at 2,000 decisions a second. The loss is the backup's age just before the next one replaces it.

| How it ran | 1,000 workspaces, under 200,000 keys | About 22,000 workspaces, 2.5 million keys |
|---|---|---|
| The command, again and again | A loss of about 6 s | About 8.5 s |
| The same code in one process | 1.5 s, and 3.4 at worst | 3.5 s, and 6.1 at worst |
| The same, without rereading old keys | Not run | 1.9 s, and 3.0 at worst |

It could not last. Each run added 18 files that nothing joined. Each had the nodes reread the current three hours of keys, which is 20 GB at 80,000 a second. And `restore --check` gave up once five backups had ended while it read.

## The options

| Option | Verdict |
|---|---|
| Ship the ranges' logs, as FoundationDB ships its mutations | It would turn several seconds into one, and still lose acknowledged charges. It needs nodes that keep logs for a reader, a new format and a second way to restore. Only reasoned. |
| Quick rounds, and every ten minutes a proved run in a round's place | The first design. A proved run takes minutes at full size, and the backup ages for as long. |
| Join the quick rounds' files in the folder, and only compare sums with the nodes | It spares the second copy over the network. But it needs a merger of its own, and a second path to mend what differs. Only reasoned. |
| **Quick rounds, and a proof beside them** | Chosen. The proof is the old proved run, on another thread, and it commits nothing. |

## The rules

**Every round is an ordinary backup.** The order of images and the handling of splits, merges and claims did not change, and neither did the restore.

**A proof is of a finished backup.** For each range it takes only the keys that this backup claims to have, which are those before its `nextSinceMs`. So its result does not depend on when it reads them, and any difference is a fault that can be counted.
A later round takes the proof's keys before that line, and its own from the line on. One function, `Slice.cut`, makes that cut and every other.

**A round reads no old file.** The prototype cut each old file to its range, as a proved run must. After a split of the hot range, that would have read its whole day inside one round. A round now keeps a slice whole if all the ranges over it want all its times, and leaves the cutting to the proof.

**A restore holds its files open.** A lock would need a writable folder, and a dead reader would pin files for good. Reading only hourly backups would make a rehearsal an hour old.

**The command does not give up.** The first design ended it after five minutes without a backup. That would take the metric away just when it matters, and a restarted command knows only the nodes of `--url`.

The hourly backup is now the first after a proof. The first of the hour could name 120 small files for each range, and keep them for a day.

## What was wrong at first

A round assumes that no key appears under a time before `nextSinceMs`. The simulation takes rounds and proofs in a quarter of its runs, and fails if a proof finds a key missing. Seed 93 of 120 did so: its empty cluster took a restore between a round and the proof.
The first cure was to prove every backup that follows one without keys. That misses a round which reads one range before the restore and another after it. A range now says when it was restored, and a round that finds a later restore becomes a proved run.

## Measured

`bench/backup/continuous` ran on an otherwise empty VM of 32 cores, three times with the backup and three without, in turn. Three nodes took `hot-split.json`: 80,000 requests a second on one workspace and 20,000 on others.
To shorten it, the run had 50 s, no earlier keys, the split into 32 at second 10, and a proof every 15 s.

| | Without | With `--every 5` |
|---|---|---|
| The backup's greatest age | | 6.7, 8.2 and 8.7 s |
| The hot workspace's p99 | 14.1, 15.4 and 14.2 ms | 12.5, 14.4 and 13.7 ms |
| Its p99 in the median second, from second 25 | 11.7, 10.7 and 10.6 ms | 11.3, 12.6 and 12.0 ms |
| Its p99 in the worst of those seconds | 20, 18 and 20 ms | 18, 23 and 18 ms |
| CPU of the whole machine | 1,251, 1,156 and 1,186 s | 1,222, 1,256 and 1,234 s |

A proof of 15 s of keys took 3 to 7 s, and rounds went on meanwhile. On ten cores, the same load with the backup overloaded the machine, and 3,829 requests stayed undecided. It was not run there without the backup.

One run of `brief-slice.json` on 24 servers had about four times those requests, and the command shared four cores with a node. A round copied 130 ranges and 55 to 60 MB in about 3 s. The age peaked at 7.5 to 10.2 s in each round.
The last round had not ended at 11.4 s, when the run did. Several servers were then losing half a core to their hosts, and the hot workspace's worst second was 2.7 s, with 47 calls undecided. That run cannot tell the backup's part in it. Four nodes' profiles show 1 to 2% of a core for exports, and more flushing and merging than without.

`bench/backup/lose-cluster` ran once on a crowded machine. It split and merged the hot workspace, killed the node of `--url`, and then killed the rest and the command. Of 2,163,000 keys the last 5.8 s were lost, and all 501 bills equalled the sums of their keys.

`BackupRoundsTest` runs 60 simulated hours with expiry, at a round every 20 minutes and a proof every hour. The files stay under two for each hour that any kept backup reaches back.

## What stands in the way

- A round ends only when every range has been copied, so one range without a leader ages the whole backup. A salvage covers that case.
- A planted bug that makes a round ignore pending claims was missed by 150 seeds, so nothing yet shows that the tests cover that case. A proof would add such keys, and report them.
- Images are copied whole. Millions of holds or subjects set the length of a round.
- Opening a range for export seals the node's table of recent keys, so each round leaves a few small files for the node to merge.
- A proof rereads the current three hours on the nodes, and after a split it rereads that range's files in the folder. Neither has been timed with a full day of keys.
- A round that finds a file missing mends it in its own time, and that loses more than ten seconds on a large folder.
