# The feed into PostgreSQL

## The problem

A model that built an AI API on 0.7.0 needed usage by user, key and model, and wrote a follower and a database of its own. The nodes' history tells only 256 values of a label apart.

## The options

| Option | Verdict |
|---|---|
| A `rollup` service with its own disk and API | It would be a second store to run, back up and query. Not built. |
| **`feed --into`, with views** | Chosen. The user has PostgreSQL already, and can ask it anything. |
| `COPY`, relying on the cursor alone | It is quicker, but the feed begins again after a restore, and overlapping followers would count rows twice. Not measured. |
| A key of `(decided_at, id)`, for locality | The manual promises only that the id stays the same through a restore. |
| **One `insert ... on conflict (id) do nothing` for each page, from its JSON** | Chosen. Users' text is only ever a parameter. |

The cursor moves in the same transaction, and only from the value that this follower last stored. After any break the follower begins again from the stored cursor.
Retrying the page in hand would have been simpler, but a database that fails over to an older copy would then have a gap for good.

`feed-keeps-postgresql-in-step.py` kills two followers and a real PostgreSQL 15 in turn, puts the database back to an older copy, and compares its sums with the final row.

## Measured

One node, PostgreSQL 15 with 512 MB of buffers, and the followers shared ten cores of an otherwise busy machine. Each run read the same million rows of 16 workspaces into an empty table, and includes the followers' start.

| Followers | Rows a second, reading and storing in turn | Reading the next page meanwhile |
|--:|--:|--:|
| 1 | 30,100 and 23,800 | 28,700 and 30,000 |
| 4 | 63,900 and 51,700 | 58,800 and 57,400 |
| 8 | Not run | 86,700, in one run |

Reading ahead gained nothing that these runs can show, so it was taken out again. We did not find out whether the node or the insert limits one follower.
The goal was 80,000 rows a second, and only eight followers reached it. The index on a random id will be slower once it outgrows memory, which was not tried.
