# Alerts

## The problem

Without alerts, an application polls the usage of every customer, and keeps a database of what it has told whom. An alert must outlast a crash, keep its id, and cost other requests nothing.

## Where `alert_at` lives

It may change without `replace`, so it seemed to belong beside the size. That would have added a field to a PUT, a plan's limit, an answer, a stored limit and a remembered change, and to the codec of each.
It is part of `LimitSpec` instead, as `LimitExtras`, and the five places that ask whether two specs are the same limit leave it out.

## Finding them

| Option | Verdict |
|---|---|
| The leader reads each workspace every second | The cost grows with the number of idle customers, and no range could sleep. |
| Apply marks the workspace, and the leader reads it | A raise in between loses the alert. |
| Apply raises it in the step that causes it | Chosen for a workspace in one range. Others pay one test of a flag. |
| Holders report when they pass a share of a threshold | A second escrow. Not built. |
| Every census shows its sums to the same rules, and home takes one every 1 to 8 s | Chosen for a split workspace. The census that settles a raise also arms the thresholds again, before the raise is acknowledged. |

A holder can deny alone, by a proof. So it notes the limit set's version in its counters, and a census takes the highest. Every rise has a version of its own, which tells a denial before it from one after it with no clock.

Two mistakes were found before they landed. A census from before a raise can lack work, so it may raise alerts but must arm none.
And when credit moves on, the ended period's limit falls to `used`, which would have told every customer with credit that it had reached 100%. A past period now keeps its highest limit for thresholds.

## Sending them

Unsent alerts are part of home's `Account`, so splits, merges and images carry them with no code of their own. The leader posts them and logs that they were taken.
An id is a hash of its cause. A counter would have given a restored cluster's `final` a new id, and the customer a second invoice.

The JDK's HTTP client posts them, on its own threads. A lane has 64 under way. Repeats may take only half, so alerts on which the receiver hangs keep no new one back.

## The webhook

It is a shared setting of the directory, as tokens are, and a PUT is answered once every node that answers has it. Keeping it beside the plans would have needed a request, a command and a part of the ledger, and a question to that range before each post.
The secret is an HMAC of the URL under the cluster's credentials, so two nodes that take the same PUT at once give the same one.

A restore at first always brought the webhook back, so [rehearsals sent real alerts](bugs/rehearsal-sends-real-alerts.md).

## Measured

One run of three nodes and a Python receiver, all on two cores of a crowded machine:

| Case | Result |
|---|---|
| 20,000 workspaces end a month in the same instant | Every `final` arrived within 11.4 s, with no repeat. |
| The receiver hangs on 1,000 alerts | Charges took 8 ms at the median and 31 ms at most. |
| It then recovers, and a node is killed at that moment | All 1,000 arrived within 14.5 s. |

A lane sends at most 64 alerts in each round trip to the receiver, or in each tick of 20 ms. So the 30 s hold for a burst only if the receiver is quick: at 100 ms an alert, a lane clears about 19,000 in that time.
