# A restore goes straight into the files, and a backup reads little of what is old

## The problem

A restore sent every key through Raft from one process: decoded, logged and synced, put in a table, sorted, and merged three times. That gave 0.64 million keys a second on four cores, or 75 hours for a fleet's 173 billion.
Every backup first read its whole folder again, so a fleet's backups would have been hours apart.

## How keys reach a node

| Option | Verdict |
|---|---|
| More files at once, through the log | The work for each key stays |
| Back up and ingest the nodes' own files, with their filters | The least CPU. But replicas' recent files differ, every merge would make the backup copy its keys again, and the formats of five releases would need a second path |
| Nodes open the folder themselves | Every node needs the mount, and an admin token could then name any path on a node |
| **The command merges the folder's chunks into one run for each window, and each voter writes that as a file** | **Chosen.** One path for every format, and a thousand small backups restore as few files |

Only the last was built. Each node still decodes every record, since one that names a missing limit could not be read later.

## Keys that are in no log

Raft no longer says that a replica has the keys. One that was down, or returns with an older disk, would catch up by the log and take them all for new.

| Option | Verdict |
|---|---|
| Log which nodes have acknowledged | An old disk of such a node passes |
| A receipt that is itself a record | A snapshot of only the newer files can bring the receipt without the keys |
| Log digests, and let each replica count its keys | Exact, but it reads everything again, and must refuse calls meanwhile |
| **A receipt in the manifest that names the files** | **Chosen** |

A replica that applies the restore's last step without receipts marks those positions as lost, and the repair of damaged records does the rest.
A receipt ends where records are freed, or are mended from a peer that may not have had them. That step also clears the replica's marks, so a follower from before it is sent all files.

The planted bug `restore-trusts-missing-keys` skips the check. It passed 150 seeds: a machine was seldom away for a restore that finished, and then seldom led.
Three in ten restores now lose a machine, which is made leader afterwards. One seed in 120 then caught it.

## A backup's cost

Each file is now checked at its own time of day, with at least 64 MiB in every run. So rot in a large folder can stay unseen for a day, where it was seen by the next run. A missing file is still seen at once.
If a run needs an unchecked file and finds it damaged, it starts over and checks them all.

Nodes still count the open three-hour window again in every run. Sums for each file would avoid that, but a key that lies in two files would count twice, and its window would be copied in every run.

## Parts

One machine with 10 Gbit/s needs an hour to back up 4 TB, and three to send it to three replicas. Workspaces are independent, so `--part` divides them by hash, and each part is an ordinary backup.
I first thought of helpers that only send keys. The one leading command would still have read every file, twice with `--work`.
The price is that a part cannot know whether another's logs are incomplete, so all must be checked first.

## Results

[Later work](records-at-size.md) has newer figures.

`bench/size/run backup --cores 4` ran on an otherwise idle 32-core VM, old and new in turn. To save time the old build had 40 million keys and the new one 150 million.
That matters little for the restore. It flatters the new backup, since a run of either takes about 4 s whatever it copies: beyond those, the old one copied about 270 MB/s and the new one 190 to 390.

| Three runs | Before | After |
|---|---|---|
| Restore into three nodes, million keys/s | 0.89, 0.92, 0.82 | 5.02, 5.80, 5.55 |
| Into six | Not run | 5.72, 5.80, 4.99 |
| CPU of three nodes for a restored key, µs | 5.5, 5.0, 5.6 | 1.4, 1.2, 1.0 |
| Whole backup, MB/s | 115, 116, 120 | 251, 157, 265 |
| The command's CPU with nothing new, s | 14, 14, 13 | 10, 12, 10 |
| The disk alone afterwards, MB/s | 2,383, 2,237, 1,677 | 659, 897, 2,197 |

The changes were not timed apart. A profile of the first version found a quarter of a node's samples in a scan of each binary page for JSON fields, which is gone.

**Two targets are missed.** The backup is under 300 MB/s. And one command restores no faster into six nodes than into three; neither their cores nor its own were full, and the cause was not found.
The shared disk and the steps before the keys flow, which are the check and the moves, are the suspects. Whether parts on separate machines scale is untested.
