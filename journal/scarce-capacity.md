# Where a scarce budget runs out of capacity

## The problem

`long-holds.json --scale 2` on eight nodes left calls and reads unanswered, and its neighbours waited for half a second. A model probed each stage of a claim by the second.
All runs are single runs on VMs of 32 cores, which the nodes and the generator nearly fill. *Stolen* is the seconds that the cores waited for their host in a run of about 180 s. Every finished audit was clean.

| Build | Stolen | Calls without an answer | Reads | The neighbours' worst second, ms |
|---|--:|--:|--:|--:|
| 0.8.0 | 1,420 | 6.1 million | 225,125 | Undecided |
| Before these changes | 1,864 | No report in 240 s | | |
| | 348 | 415,898 | 551 | 983 |
| | 19 | 1,319 | 376 | 500 |

The first two rows measure the host, so they do not compare the releases.

## What the probes showed

**The load is at the capacity, and one thread reaches it first.** A scarce month makes 112,000 claims a second here, and was carried with a p99 near 65 ms. The scarce minute makes about 135,000.

| The quiet run, means in ms | Seconds 45 to 50 | 75 to 80 | 80 to 85 |
|---|--:|--:|--:|
| A holder's own log | 4 | 23 | 73 |
| The exchange with home | 13 | 72 | 288 |
| A census | 17 | 107 | 474 |
| A turn on the slowest node | 3 | 24 | 35 |

- **Slices were dealt out by their width alone,** so home's leader had as many as any server, beside judging every claim. When its thread is full, all 32 holders wait.
- **The budget is first gathered in the sixth second.** The two runs above that had six leaders by then fell at most 2.4 s behind in that month. Three trial runs that had three or four fell over 11 s behind, and needed 20 s or more to recover. They had other changes too.
- **Past 100 ms each call costs more.** That is the callers' timeout. A late reserve needs two polls, a late commit must be asked again, and a read is never heard while a census takes longer.
- **A leader applied at most one large entry in each step.** That bound is meant for a replica that catches up. Home's entries carry about 10 MB a second, which by reading, it cannot apply once a turn takes 25 ms.

## What changed

Home's leader counts as leading an eighth of the keys more, until five minutes after it has judged many claims (`Judging`). On eight nodes it then leads one slice of 32, where it kept four, both in the model and on real processes.
Its price is a few handovers when a hot budget first becomes scarce, and a slice more for some other servers. No logged command, message or decision has changed, so the escrow model is as it was.

Its gain rests on single runs, the second and third rows below, which shared a VM. It has not been timed alone, or three times in turn.

**The goal is still missed.** It is an answer to every call and read, with the neighbours' worst second under 100 ms. These runs of the whole workload had trial changes too, which the next section describes.

| Build | Stolen | Calls without an answer | Reads | The neighbours' worst second, ms | The hot worst second from 75 on, ms |
|---|--:|--:|--:|--:|--:|
| Before, from above | 19 | 1,319 | 376 | 500 | 11,796 |
| This change, whole applies, and twins that pass the backlog | 9 | 1,193 | 8 | 395 | 545 |
| The same without this change | 50 | No report in 240 s | | | |
| This change, whole applies and foreseen claims | 126 | No report in 240 s | | | |
| | 133 | 13 | 319 | 3,932 | 8,651 |
| | 93 | 8,310 | 2,858 | 1,130 | 11,993 |

The second row's failures all came from the first gathering, on four leaders. The last three rows are from one VM, on which the earlier build did not run.

## What lost

**A window on the claims under way** (`experiments/claims-under-way.patch`) keeps the rest in the backlog, or refuses them. These ran three at a time, each with four nodes on six cores, at 40,000 requests a second and with under 7 s stolen.
The workload is the last 30 s of `long-holds.json`, and the figures are of its last 12 s.

| Claims under way on a node | Decisions a second | A granted claim, ms | Neighbours' p99 in the worst second, ms | Reads' p99, ms |
|---|--:|--:|--:|--:|
| No bound | 42,800 | 199 | 487 | 3,834 |
| No bound, but a resend that has waited for its twin passes the backlog, as in the rows below | 43,900 | 212 | 242 | 5,669 |
| 2,048 | 38,100 | 79 | 127 | 922 |
| 1,024 | 34,800 | 48 | 141 | 1,630 |
| 512 | 24,200 | 33 | 121 | 836 |
| 1,024, and the rest are refused | 29,900 | 151 | 142 | 1,491 |

So a window buys order with capacity. At full size, 1,024 answered every read and kept the neighbours under 156 ms, but was behind for the whole run and left 169,000 calls unanswered.
On cores that other work had starved, windows of 256 to 1,024 decided 3,800 to 7,900 a second, against 11,300 and 21,000 without. A window that follows the delay cannot tell such a delay from a queue, so we did not build one.

**Foreseen claims and whole applies** are in `experiments/foreseen-claims.patch`, with tests. The first counts the calls on a budget that home has begun to ration as claims, so that the spread would begin before the gathering.
One run had six leaders from its first seconds, but another had only three for 3 s and five for the next 3, and fell behind as before. The second lets a leader apply all its own committed entries in one step. Home's log still took 150 to 360 ms in a collapse, so that bound was not the only one.
Neither showed a gain, and the passing twins were compared only across two runs.

A start's weight of six in place of three collapsed in its one run, with 162 s stolen.

**The ends of holds are not summed at their holders.** They are 43% of the claims, but their answers must still wait for home. An earlier estimate gives the saving as a tenth, and we did not build it.

## What stands in the way

- **This is no orderly overload yet.** Without a window, a full machine's turns grow until no read is heard and the neighbours wait. With one, it decides a tenth to a fifth less, and far less on starved cores.
- Three servers cannot carry the first gathering, and copies made under that load are slow.
- Home's two followers apply every claim too, which placement does not count.
