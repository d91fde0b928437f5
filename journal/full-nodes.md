# Nodes without room for keys

## The problem

Only a leader looked at its room. Checks from outside, at 0.3.0, found:

| Case | What happened |
|---|---|
| A follower with a 300 MB disk | It filled to the last byte. Expiry deletes a file only after a manifest without it is saved, and there was no room to save one. The node never came back, and `status` said healthy. |
| A follower with `index-memory-mb=1` | Its filters took six times that. |
| A store in a steady state | glibc kept the freed filters, so the process went on growing. |
| 16 GB with default settings | The index filled at 1.9 billion records. A day at 30,000 keys a second is 2.6. |

The simulation had a full disk, but always freed it within 6 s, and it had no bound on index memory.

## Freeing a disk that has no byte free

The options, none of the losers built:

| Option | Why not |
|---|---|
| A ballast file, deleted to make room for the manifest | The log retries every 200 ms, and another program may be filling the disk too. Either can take the room first. |
| A second manifest, overwritten in place | It needs new blocks on a copy-on-write file system, and whenever the manifest grows. |
| Delete first, and count the file as lost after a crash | A range's only replica refuses to start on a lost file. |
| **Rename the file to `expired-N`, then empty it** | Chosen. It writes no data, and a restart knows what was forgotten, and through when. |

`N` depends on the file's checksum, so another folder's tombstone cannot hide a missing file. Tombstones are made only after a save has failed
for want of room, and go with the next that succeeds.

The log had the same trap: a node that refuses keys logs too little for a checkpoint to fall due, so its old segments stay. A node that is
short of disk now takes a checkpoint whenever that would free more than it writes.

## Who stops

A follower must stop before its bound, and stopping means dropping entries. With that rule alone, equal nodes, which fill together,
would all stop, and resends and settlements with them. So there are two levels, and nodes tell each other theirs in heartbeats.

- A *short* node decides no new keys but follows. A *full* one is left behind.
- If a range cannot do without its short or full nodes (`RangeRoom`), the leader refuses new keys and the followers go on taking entries.

The heap's rule, that a leader goes by the fullest replica, would let one small disk stop its ranges for a day. A leader of 0.3.0 does not know the
new rule, so beside it a full majority still passes its bound, as before.

There were two rules for giving up leadership, at 1.5 s and at 3 s. The first picked any voter, so full nodes passed ranges round every 5 s.
The second picked only a node that takes load, so a leader that could not write kept its ranges beside followers that were merely short. The one
rule now picks a follower with more room, after 1.5 s.

That left a gap. A leader rations a large workspace well before it is short, and kept its ranges meanwhile. `FullNodeTest` showed it once placement
gave the small node a share of the leads: 10 of 8,000 charges were refused for their whole 5 s, beside two nearly empty followers. My first guess, that the
shortage flickered and reset the 1.5 s, was wrong; the refusals came before any shortage. Heartbeats now say who rations, and such a node hands over to peers that do not.

## Keeping to the index memory

Recent tables, imports and merges now count before they allocate. Two cases cannot be refused: entries that were taken before the node filled, and the
files of a node that restarts with a lower bound. There a filter is *folded*: neighbouring lines are laid on each other, which halves it and loses no
key. The file keeps the whole filter. The price to every probe is one shift.

## 2.6 billion records in 16 GB

Records stay for up to 28 hours, so the peak is 3.03 billion. At 2.23 bytes, with the copy that a merge makes of one window, that is 7.5 GB.

| Option | Cost to a new key |
|---|---|
| Stay at a quarter of the memory, with 9 bits a record instead of 17 | By calculation about 2% pass each of ten filters, so a sixth of new keys would read the disk, where 0.6% do |
| Map the filters from their files | No huge pages, which [halve](record-store.md#bottlenecks-in-the-order-met) the cost of many probes, and page faults in a probe |
| **Half of the memory** | None. The heap takes a quarter at most, and the files never needed the page cache. |

## Giving memory back

A filter of 64 KiB or more is now a mapping of its own. In `keybench soak --days=8 --day-seconds=20 --rate=500000`, with an index of 34 MB, the memory
outside the heap stayed between 134 and 155 MB from the second day on.

That did not hold on a busy machine: two later runs gained 48 and 59 MB in six days, where the limit is the index's own 34. In one run each,
`MALLOC_ARENA_MAX=2` left a gain of 7 MB and `-XX:TrimNativeHeapInterval=5000` of 22, so what stays is probably in malloc's arenas. Nodes now trim, and three
runs gained 37, 21 and 23 MB. That guess was wrong: the growth was [tiny filters that waited for the collector](bugs/freed-filters-stay-resident.md).

## Left as it is

- A full node keeps its replicas, though other nodes may have room. Moving them would restore the third copy, but would free nothing here until the keys expire.

## Figures

`keybench day --keys 200000000` on four shared cores, two runs of each build in turn, three rounds a run.

| CPU for a new key in the full store, µs | First pair | Second pair | New keys that read the disk |
|---|---|---|---|
| 0.3.0 | 0.94 to 1.10 | 1.02 to 1.32 | 0.60 to 0.64% |
| With folds, mappings and the counting | 1.40 to 1.63 | 0.99 to 1.16 | 0.60 to 0.65% |

The empty store, which probes next to nothing, was slower by the same factor in the first pair, so we put that down to the machine.
A store of 2.6 billion records has not been run: it needs 70 GB of disk. A record took 2.23 bytes at 200 million and at 700 million.

The recipe for a cluster with a history had stopped working when nodes began to refuse another folder's files. Before that, with three nodes on 22 cores
at 80,000 decisions a second, p99 was 4.3 to 5.5 ms with no history and 4.6 to 5.9 ms with 200 million records, and a restart took 3.9 s and 4.1 s.
