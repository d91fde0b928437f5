# A restart with a boot note is a pause

## The problem

Any start may be on a restored copy of the disk, so a replica had to hear from every member before it voted. Beside a dead node, a crash
therefore stopped ranges until an operator ran `vouch`. Five nodes were killed and four started again on sound disks: nothing was decided in 45 s.
A bad release that crashes many nodes is the likely case, and it is the worst time to ask for a command that can lose charges.

[Seals](clean-restart.md) covered only a clean stop, for 30 s, one node at a time. They took six classes, two messages and a wait in `vouch`, and had four bugs of their own.

## The options

The proof that a disk is current has to lie outside that disk.

| Where | Covers | Cost | Verdict |
|---|---|---|---|
| Nowhere: trust the disk | Everything | An old disk loses charges | Breaks P9 |
| A seal in one peer's memory | A clean stop, also with a reboot | 348 lines, a round trip at each stop | Deleted |
| Two stand-ins on other nodes | Reboots too, with five or more nodes | Every commit waits for the slower follower | Not built |
| The machine's own memory | Every end of a process, for any time | One write to memory for each sync | Chosen |

One case got worse: a clean reboot within 30 s beside a dead node, or a clean restart there on macOS, now waits.

## The rule

Log frames already named the run that wrote them, and a run writes one history. So the note is the log's synced position, and no new record names the run.

| Trap | Rule | Caught by |
|---|---|---|
| A promise is made before the note knows of it | The note is written after the sync, and before any listener hears | Spin: `NOTE_FOLLOWS_THE_PROMISE` |
| The note is restored with the disk | Only a tmpfs counts, with the kernel's boot id | Spin: `NOTE_IS_COPIED_WITH_THE_DISK` |
| A run on an old disk crashes while it still asks, and its own note then matches | Only replicas with a `Recovered` record resume. It names the *lineage*, which a start without a matching note draws anew | Spin: `MARK_OUTLIVES_ITS_LINEAGE`, `MARK_BEFORE_THE_BEST_LOG` |
| The log passes the note, but went on elsewhere, as in a trial | The log must end in the note's run. A note names the folder's path and the address too | `LogNoteTest` |
| A sync fails, and its frame is only in the cache | The next start writes the frame again before it writes the note | `LogNoteTest` |
| A run that found an old disk ends before it has logged that | The old note stays until that run's first sync | `ResumeTest` |
| All folders are put back from snapshots | A contradiction bars only going on without a member, as a peer's recalled mark does | `ResumeTest` |
| The folder ran on another machine, and its old bytes start here again | The note cannot know. That run began a higher life, so peers refuse this one, as they would a paused process | The lives' own tests |

## What the design had missed

**A resumed leader has forgotten something.** A leader commits with two followers while its own sync is under way. The design said that a node whose log reaches the note "has forgotten nothing".
That is true of its promises, but the restart rule also uses it as a witness. Follower X acknowledges an entry and restarts on an old disk. Y answers X, then gets the entry, and the leader commits, crashes and resumes without it.
X has now heard everyone, and nobody named the entry. So a resumed replica names its run in its answers, and X asks everyone again.
This was found by reading, and Spin then confirmed it (`RESUMED_RUN_IS_NOT_REPORTED`). The prototype's 400 seeds had not met it.

With unsynced writes in the model, Spin also lost an entry when such a leader only stepped down. The code was safe and the model too poor: an answer carries the commit index, which had been added for another reason.
`ANSWER_LACKS_ITS_COMMIT` now keeps it there.

**Readiness took four tries.**

1. Waiting for the leader's commit index, as designed, failed in seed 20 of the first 40. A heartbeat may be from before the start.
2. So a resumed replica still asks, though only readiness waits. It is caught up once a quorum's logs are not ahead of its own (`CatchUp`). Two seeds in about 4,000 then failed.
3. The children of a split that it had missed looked new, and so caught up. They now resume too.
4. A peer on an old disk made up the quorum with its short log. Answers of recovering replicas no longer count.

## Smaller choices

- **The design had each process log its id, and then write the note.** A process that ends between the two, as one with a failing sync does, would lose the lineage. The note instead holds both the position that was found and the new run.
- **Marks in the note** would need no log record, and would work during an upgrade. But the note would have no fixed size, and a run of 0.5.0 in between updates neither the note nor the life.
- **A copy at another path or address does not accuse the original.** It was tempting, since the identity has run further. But a copy that is started by mistake would then cost a sound node its `vouch`.
- **Notes pile up**, one for each wiped folder. Deleting those whose folder is gone fails in containers, where each sees other paths. A bound of 1,024 is simple, and a deleted note costs only the wait.
- **A full disk cannot store a peer's new life**, and must still answer that peer, so its note must not count meanwhile. At first the note was erased for the rest of the run, and 3 seeds in 2,000 waited long after the disk had room again. It is now withheld only until that record is synced.
- **Seals of 0.5.0.** A holder of that release keeps a seal for 30 s, and would give it to an old copy of the folder if a `vouch` had passed it over. Until format 6, a `vouch` is refused in a node's first 30 s. That needs no stored state.

## `vouch`

What is left of it is a reboot beside a lost node, where [no rule can tell](bugs/old-disk-with-no-witness.md) an old disk from a power cut. Every `vouch` now needs `--accept-loss`.
With five replicas some could be shown to be harmless. Telling those apart would add a round of questions to spare one flag, so it was not built.

## Measured

All on four cores of a shared 32-core AMD EPYC VM that was busy with other work, with real processes unless it says otherwise.

| What | Result |
|---|---|
| Five nodes are killed and four start again | A charge is allowed after 6.2 s. With the notes gone, none in 45 s, as before |
| `dev` with three nodes and default settings. One is dead; one or both others are killed 16 times under load, once for 40 s | Ready 5.0 to 6.3 s after each start, most of it the warm-up. 6,586 keys, each counted once |
| A restart in [fresh namespaces](../experiments/container-restart.py) beside a dead node, with a folder of the host's tmpfs | A charge after 2.2 s for SIGTERM, and 2.1 s for SIGKILL. With only its own `/dev/shm`, none in 30 s |
| An upgrade from 0.5.0 by clean stops under load, with one step back, and then a crash beside a dead node | 10,494 keys, each counted once. The last charge came after 4.0 s |
| The write to the note, in a loop | 7 to 10 ns |
| Planted bugs, by 60 seeds with fitting faults | `checkpoint-forgets-the-marks` 12, `mark-outlives-its-lineage` 10, `note-is-never-advanced` 3, `note-accuses-no-disk` 1 |

The supplied unit was not run under systemd, which the test machine does not boot. It keeps its runtime folder by a documented setting, and the namespaces show the rest.
The model with five voters and a crash did not end in 15 minutes, so five voters are covered only by the simulation and `RandomGroupRun`.
