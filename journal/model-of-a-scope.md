# One model of a scope

**The problem.** Models that tested 0.8.0 found 33 faults in the three clients. Most came from one mistake: a bill before the work's end turned estimates into exact totals, and the model's usage then went on top.
The rest came from the cap and the spool, each of which assumed that its last step had worked.

## The model

Each client's tally (`_tally.py`, `tally.ts`, `WorkTally`) has these figures, for each meter.

| Figure | Is | Goes to |
|---|---|---|
| Exact | What `use` and `set` gave, and what each model call has counted. | |
| Estimated | The exact totals or the caller's estimates, whichever is higher, and on top each open call's estimate. | Growth, the cap, and the bill once the scope has ended. |
| Adopted | What a bill has carried. It is a floor, and nothing is ever added to it. | |
| Totals | Exact or adopted, whichever is higher. | Every bill, and the spool. |
| For a report | The totals, and while the hold is open also the least that the open calls' text will cost. While a JVM exits, all that is estimated. | Running reports. |

1. A model call has one share of the tally, and each chunk or usage replaces it. No call reads the scope's totals.
2. Estimates are adopted only when no usage can come: at the scope's end, when it is abandoned, or when Python or Node.js exits.
3. An open hold bills nothing yet. If its reports are above the final totals, the client releases it and records those totals. That path already existed, for holds that others release.
4. The cap counts an unchecked scope's room or its work, whichever is higher, until a bill of at least that much is settled or its file is gone.
5. A bill that is neither settled nor stored is named by `close` and at the exit.

## What a kill loses

The cluster cannot tell a killed caller from one that is cut off, and an expired hold's bill cannot fall. So whatever a kill is to bill must be no more than any usage that may still come.

| Option | Why not |
|---|---|
| Report every estimate, and release the hold if the usage is lower | Every cached prompt and about every other estimate would end as a record: another key to refund, perhaps another period, and no room held in between. Any outage longer than the time to live would bill cached prompts twice. |
| A field for estimates in the report, which a final report drops | It needs a new format, and has the same fault at an expiry. |
| A second hold of zero for the estimates | If its release is lost in an outage, the stream is billed twice. |
| Refund the excess | A refund needs the scope `billing`, which callers lack, and `used` never falls. |
| Let `close` wait for open streams | It has no bound, and stopping them would break a graceful shutdown. |

Only the first was built, for the one part that is nearly sure. A model measured three floors with the tokenizer `o200k_base`. Each cell is the floor in percent of the real tokens, for this manual's page on streams, the Apache licence and a Java file.

| The server's chunks | A token for each chunk or word, up to the estimate | One for each word after a space | Words, or one for a chunk of 4 bytes or more |
|---|---|---|---|
| One token | 95, 100, 100 | 49, 78, 33 | 62, 82, 57 |
| 1 or 3 characters | 95, 129, 102 | the same | 49, 78, 33 |
| 4 characters | 95, 129, 102 | the same | 95, 129, 102 |
| 6 characters | 95, 129, 91 | the same | 73, 101, 70 |
| 40 characters | 63, 88, 50 | the same | 49, 78, 33 |

Words alone never pass the usage, but lose a fifth to two thirds of an ordinary stream. The first column was built first, with no floor while the pieces averaged 3 bytes or fewer.
A second model tried it on 14 texts, in 12 kinds of chunk, with three tokenizers. It passed the usage in 51 of the 504, by up to 335% for blanks and 181% for Russian in pairs of letters.
**So the floor is a token for each space beside a word, up to the estimate.** That came to 70% of the usage at most, and no token of the three vocabularies has a space after a letter or sign. It gives 47 to 69% of English and code that come a token at a time, and nothing for Chinese or Japanese.
It is a floor of the whole reply, and is not added to a running usage, which may be ahead of its text. Rule 3 mends the rest on a healthy cluster.
The spool gets no floor, since a bill that another process has read cannot be taken back.

**What stays, and why it must.** A kill loses the prompt's estimate, the reply above its floor, and all estimates of an unchecked stream (`kill-loses-a-models-prompt`). No fix is possible that never bills more than the usage:

1. Take two runs that are alike until the caller's last report. In one it is killed. In the other it is cut off for longer than its hold lasts, and then gets the usage.
2. The cluster sees the same in both, so the expiry bills the same, and `used` never falls.
3. So that bill must be no more than any usage that can still come, on each meter.
4. For the prompt that bound is 0. All of it may turn out cached, or none, and a server may truncate it or leave cached tokens out of its count. For the reply it is the floor.

A refund of the excess would escape step 2 only while the caller lives to ask for it. It would use up the key's one refund, and come after a period may have turned final.

## What a close does with estimates

At a close the process may end at once, or the stream may go on to its usage. At first a close put the estimates on the open hold or into the spool, where [an outage made them stand](bugs/close-leaves-an-estimate-above-the-usage.md).
The argument above holds here too, so they must leave the process at its very last moment.

| Runtime | That moment | So |
|---|---|---|
| Python | [After the last exit hook](bugs/late-usage-leaves-a-billed-estimate.md), or `os._exit` or a signal to itself, which the client wraps | They are billed then. |
| Node.js | `beforeExit`, or else `exit` or a signal to itself, after which no event loop runs | In `exit` a worker sends them while the main thread waits. Only logging them would have lost every open stream's prompt at each `await close(); process.exit()`. |
| The JVM | None. Exit hooks run side by side, none can tell whether others still run, and the halt follows the last. | From the start of the exit they go on the open hold or into a folder, where a usage can replace them. |

So one case stays (`jvm-exit-keeps-an-estimate-in-an-outage`): a JVM exits, another hook lets the stream finish, and the cluster is away when the usage comes.
The only ways to close it are to bill no estimate at any JVM's exit, which loses every open stream's prompt at each deploy without a drain, or to stop the streams, which breaks every drain.

The pledge has two more costs. It stands if the JVM halts after a lower usage but before the scope's end (`jvm-halt-keeps-an-estimate-after-its-usage`). And no room is held between the release and the record (`graceful-jvm-exit-passes-a-hard-limit`). These cures were weighed, and none was built:

| Option | Why not |
|---|---|
| Bill only the floor at a close or exit | It would end all three, and the wrapping of `os.kill` and `process.kill`. But a prompt's floor is 0, so every deploy would give away the prompt of each open stream, where 0.8.0 billed it and promised to. |
| Pledge at a close in Python and Node.js too, and wrap nothing | That gives them the JVM's overcharges. |
| A final report that may lower an open hold | It ends only the overage. Nodes of 0.8.0 lack it, so the release and record would stay beside it. A restore would need a kind of line that lowers a backup's hold, and "the highest total is billed" would get an exception. |
| Record before the release | A halt in between bills twice. |
| Take the pledge back at the usage, and not at the scope's end | An agent in a drain would lose its hold after one step, and its work would spread over random keys, which a restore from the application's own line bills twice. |

A usage can also come to a daemon thread while Python sends its last bills, or after 15 minutes of silence (`abandoned-scope-keeps-its-estimate`). Such a call looks like a hang-up until then, and a hang-up must be billed its estimate.

## After a release

A released scope's work is recorded at its end, so a kill loses it (`kill-after-a-release-loses-the-stream`). A fix was built in all three clients, and undone.

| Option | Verdict |
|---|---|
| Record the work as it comes | It spreads the work over a key for each 0.7 s, so the record key would no longer refund it. |
| A second hold beside the record, released at the end | If that release is lost, the work is billed twice. |
| A new hold under the record key, which grows with the work | Built, and it billed 147 of 150 tokens after a kill. Where a suspension denied it, the work was recorded as it came. |

A model that tested the last found that others rely on the record key being one record with all the work. A restore whose log named only the scope's key billed 500 for 300, and 600 in a suspended workspace. An application that records a killed scope's work under that key, as the example gateway does, got `mismatch`.
An overcharge is worse than this loss. A fix must first teach the restore and those applications a second form of the record key.

## Other choices

| Question | Chosen | Not chosen |
|---|---|---|
| When a usage's input is exact | When the scope has no meter for cached tokens, or it names some, is the stream's last, or is the only one. Otherwise it stays an estimate of the right size. | At `finish_reason`, since the cached count can follow. Java's `used` cannot know that a stream has ended. |
| Growth after the hold has expired | A `check` for the further amounts. | The cap, which would let a stream pass a hard limit on a healthy cluster. |
| A denial after the wait | The scope sends its reserve again in the background. | A `check`, which the scope's own late hold could make fail. |
| Syncing the spool | Rename at once, sync in batches on another thread, and only then delete the older file. One that may have estimates goes at once. | Syncing before the rename would put every scope's disk wait on the thread that reports. |
| Text in a prompt, and in a reply | All strings but ids and media, and only known fields. | One rule for both: a customer can hide text in any field, and servers add fields to every chunk. |
