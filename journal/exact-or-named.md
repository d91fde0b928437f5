# A restore is exact, or it names the workspace

## The problem

No log says when a hold ended or what it held. A hold that billed nothing may be in no log, and a change has only a span of time. Release 0.7.0 replayed each workspace in up to about a hundred orders, and called a bill exact if they agreed.
That was a sample. Seven known issues were orders that it missed: a bill of 1,310 and 0 came back as 1,300 and 10, and nothing was named. Each fix added a guess, and moved the edge.

The search was also slow. Simulation seed 1799539336 seemed never to end. Its logs reached 31.6 hours past its backup, so each order walked 1,900 periods of a minute with alerts, and the seed merges that workspace 28 times. With only the mixed guesses switched off, 0.7.0 passed it.

## The options

| Option | Result |
|---|---|
| More orders | It is still a sample. With 256 steps one test took 251 s instead of 116 s. |
| Name every workspace with any change | Sound. A prototype named 791 of 825 random customers. |
| A stamp in each answer, or an archive of the logs | Only the archive is exact. It is a large feature, and was not built. |
| Name what no proof covers | Chosen. `Exactness` reads the logs and the backup, and tries no order. |

## The proofs

They are made for each name of a limit. The numbers are from `RestoredCustomersTest` on seeds 7000 to 7199, whose 5,000 customers nearly all change something after the backup. Each loss is measured by switching that one proof off.

| Proof | Why no order matters | Exact without it |
|---|---|--:|
| All of them | | 2,273 |
| The size was never cut, and there is no credit | Freed room repays overage, so the period uses what fits in the end | 595 |
| There was credit, but no work | A hold that bills nothing gives back all that it took | 2,146 |
| All work before a cut is known to have fitted | The cut falls to that work, whenever its holds end | 2,204 |
| The work before a cut fits under the least size | The cut falls to its size | 2,213 |
| A first grant came last, after charges only | The size paid for those, and later work is only a total | 2,247 |
| None, so only work may have come | | 384 |

None of the 2,273 differed from its lost cluster in any row, balance, key, line item or alert.
Nor did any of 1,402 out of 3,000 on seeds 8000 to 8119, where half the customers logged no hold that billed nothing, or any of 146 out of 1,500 busy ones.

## What went with the search

The readings did: `period_limit`, `period_used` and a workspace's `usage`. They narrowed guesses, and no proof needs them. A restore still accepts and ignores them. A named bill is a worse guess without them, since a cut that stopped at a hold now falls at once.
Times to the second or minute were tried in three more merges of the whole backup. Now such a line names its workspace if anything else can have happened within it.

## Wrong guesses

- We thought that the order is known if no logged work races a change. But a hold that is in no log can push a charge onto credit, or make a record overage until a cut keeps it so. That proof was never added.
- We took credit for not due if it was not due by the logs' last time. A hold's line has the time of its beginning, so its commit can come after an expiry that no line reaches. An old test of rough times showed it, and 0.7.0 looked no further either. The check now reaches to the time of the restore.
- We first asked that all of a period's work fit under a cut. Only the work that began before it has to. That made a downgrade at a period's end exact.

## One workspace never stops a restore

A line that cannot be replayed used to refuse the whole restore, and an assertion in one wallet ended the command. Now the line is listed and left out.
A merge changes rows and accounts as it goes, so a workspace that throws cannot simply be tried again. The check before a restore already merges everything once, so it notes the failure and merges again with less: without that workspace's lines, then without its credit, then without the workspace. A sound backup costs nothing more.
This could hide a bug of the restore from our own tests. So the simulation and the random tests fail if anything is left out, except a grant that a wrong clock dates beside its limit.

The feed's rows used to read as work, and a refund's row as a repeat of its charge. We first refused every unknown field, which also refused logs that followed the manual of 0.7.0.
[The checks of this work](checks-of-0.8-restore.md) narrowed that, and closed several gaps in the proofs.
