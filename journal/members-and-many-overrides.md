# Listing members, and many overrides at once

## The problem

A model that built an AI API on 0.7.0 read 5,000 API keys' usage one by one in 7.8 s, and set 1,000 budgets in 4.4 s. It had to keep the keys' names itself, since a member's row stored only a hash.

## Where the name lies

| Option | Verdict |
|---|---|
| A list of names in the subject's row | Every charge of the subject would rewrite it, and it would have no bound. |
| A second row for each name | A member's charge would have to look for it. |
| **In the member's row, where a subject's row has its own** | Chosen. The encoding is unchanged, and a bit of the position already tells the two apart. |

Release 0.7.0 takes every row with a name for a subject's, so the name is stored only from cluster format 8, and the list is `busy` until then.
An earlier row cannot be named from its hash. Leaving it out would make the list's sums wrong, so it is listed with a null name until its next work or override.
Two subjects in 2^48 share a place. A name tells whose member it is, but a row without one would be listed under both.

A request already has the name, so reading a row for it no longer copies the stored one. That is also what names an earlier row.
We timed reading and rewriting one of 200,000 rows without counters, old and new in turn, on ten cores of a busy machine. A charge without a subject does none of this.

| Row | ns before | ns after | Garbage | Heap |
|---|---|---|---|---|
| A subject's | 1,085, 1,285, 1,140 | 1,215, 1,200, 1,052 | From 216 to 104 bytes | 98 bytes, as before |
| A member's, with a name of 20 bytes | 1,327, 1,228, 1,211 | 1,228, 1,111, 1,219 | From 200 to 104 bytes | From 70 to 112 bytes |

The times do not differ by more than their noise. Whole charges were not timed.

## Many overrides

| Option | Verdict |
|---|---|
| One logged command for one subject's members | It would be atomic, but a workspace's users lie in many ranges, and a restore would need a new kind of line. |
| **The receiving node makes each as its own change** | Chosen. Keys, records, the log of changes and a restore stay as they are. The Java client does the same itself. |
| A status for each, with `busy` among them | Every client would need a second way to resend. |
| **One `unknown` for the call, if some are made and others put off** | Chosen. A resend under the same key replays those that were made. |

A ticket is good only in the range that gave it. The call's ticket is therefore its subjects' tickets, joined, and clients pass it on as they do any other. It must fit a proxy's header of 8 KB, which bounds a call at 250 subjects.

## On real processes

Three nodes on a busy machine went from 0.7.0 to this release one at a time, with a workspace in six ranges. The list was `busy` until the last had restarted, and an old node's list of subjects never showed a member.
Afterwards all the earlier members had their figures, and one that charged again had its name.

Setting 1,000 overrides took 0.28 to 0.65 s, and listing 5,000 members 0.23 to 0.33 s.
Then 66 calls of 1,000 overrides ran while each node was killed in turn. Eight attempts were made in part. Every call ended with the right answers, and a resend of the first changed nothing.

## What remains

- The list has only the current periods, and only members that a limit counts. Line items have the rest.
- The list of subjects does not say which sizes are overrides, since a node of 0.7.0 could not. Each page of members has its subject's.
- The cluster simulation neither lists members nor sends the HTTP call. `SubjectsModelTest` and the restore's comparison check the list.
