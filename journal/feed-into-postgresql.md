# The feed into PostgreSQL

## The problem

A model that built an AI API on 0.7.0 needed usage by user, key and model, and wrote a follower and a database of its own. The nodes' history tells only 256 values of a label apart.
One follower must keep up with the hot workspace's 80,000 rows a second. The first version read a page, inserted it and committed, in turn, and did 25,000.

## The options

| Option | Verdict |
|---|---|
| A `rollup` service with its own disk and API | It would be a second store to run, back up and query. Not built. |
| **`feed --into`, with views** | Chosen. The user has PostgreSQL already, and can ask it anything. |
| `COPY`, relying on the cursor alone | The feed begins again after a restore, and overlapping followers would count rows twice. Not measured. |
| **One `insert ... on conflict do nothing` for each page, from its JSON** | Chosen. Users' text is only ever a parameter. |
| Reading the next page meanwhile, on one connection | It gave 28,700 and 30,000 rows a second, against 30,100 and 23,800. The insert was the limit. |
| Several followers with `--part` | Four gave 63,900 and 51,700, and eight 86,700. It works, but is no default. |
| Rows in transactions of their own, and the cursor afterwards | A pooler that fails over between the two could leave a gap. Not built. |
| **Four connections insert pages at once, and commit in order** | Chosen. |
| **A key of `(decided_at, id)`** | Chosen. It was first refused, because the manual promised only the id through a restore. But the id is made from `decided_at`, so the two cannot part, and the manual now says so. |

Each page moves the cursor in its own transaction, and only from the value at which the page before it ended. So a page whose predecessor has failed cannot commit.
A page waits for its predecessor on an advisory lock, and not in the follower. It holds its rows meanwhile, so two overlapping followers can deadlock, and only a wait that PostgreSQL sees can be broken.
After any break the follower begins again from the stored cursor. Retrying the page in hand would have been simpler, but a database that fails over to an older copy would then have a gap for good.

## Measured

One node, PostgreSQL 15 with 512 MB of buffers and 1 GB between checkpoints, and one follower shared ten cores of a machine at a load of 25 to 55.
Each run read the same 1.5 million rows of 16 workspaces into an empty table, and includes the follower's start. The count and the sum were right in all.

| Follower | Rows a second | Its CPU, s | Its memory |
|---|--:|--:|--:|
| One connection, keyed by id | 25,700 and 24,600 | 23 | 4.3 GB |
| Four connections and the new key, with a short command's JVM options | 67,500 and 65,200 | 26 | 4.5 GB |
| And the optimising compiler, with a young generation of 96 MB | 79,400 and 85,600 | 19 | 2.7 GB |
| With one of 192 MB | 87,800, 100,300 and 97,200 | 15 | 6.4 GB in a run of 90 s |
| With one of 256 MB, in a heap of 512 MB | 84,300 and 91,600 | 18 | 0.5 GB |
| **With one of 128 MB in that heap, and rows passed on unparsed** | 121,600, 114,400 and 104,500 | 9 | 0.6 GB |

The connections and the key were not measured apart. The rows of this table were measured at three different times, so only large differences count.

The chosen follower then ran beside 80,000 charges a second for 90 s. Its lag stayed between 0.9 and 3.0 s, and it had all 7.2 million rows 0.8 s after the last charge.
It also stored 80,000 rows with every name, label and key near its longest, within that heap.

## Wrong guesses

- **That the JVM would collect before it grew.** With no bound on the heap, the serial collector took gigabytes for a follower that keeps a few pages. The first version did so too.
- **That the fault case saw gaps.** `feed-keeps-postgresql-in-step.py` compared its sums only after an older copy and a further follower had read everything again, so a follower that committed out of order passed.
  It now fails every third page while later ones wait, and compares before either. That planted fault now fails it.

## What stands in the way

- One follower reads pages in turn, since each gives the next one's cursor. We did not measure whether that or the four inserts is now the limit.
- The runs had one node, no TLS and no distance to the database, and ended at 7.2 million rows. A day at that rate has 7 billion, and needs a table that is partitioned by time, which the key allows but the command does not make.
- After a long stop, a pass covers an hour or more in no order of time, so its inserts touch that much of the index.
