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

## Refunds and thresholds

A refund raises `limit` and leaves `used`, so their ratio neared 100%. Fifty refunded jobs of 100 on a limit of 1,000 sent five alerts at 80%.

| Option | Verdict |
|---|---|
| Subtract the row's `refunded` | It includes refunds of earlier periods, which give no room, so the alert would come late. |
| Subtract the room that the holders have counted | A census can see a refund at home and not yet at its holder, and an alert's row would then not show its threshold. |
| Subtract the room that home has added, from both the work and the limit | Chosen. It needs no new state, and 100% still means that nothing remains. |
| Also stop refunds from arming a threshold again | One mistaken large charge would then use up the period's warning. |

## Denials of large requests

One reserve for a model's whole window sent `first_denial` while the budget was whole, and the real end sent nothing.

| Option | Verdict |
|---|---|
| Ignore requests that exceed the whole limit | A request for 90% of it has the same effect, and that customer is turned away untold. |
| Tell again whenever what is unspent has halved | It gives up to 53 alerts, most of them in the last few units. Its ids would be counted, so a restored cluster could give the real end an id that the old one had used. |
| Tell again at each of a few fixed stages | Chosen, with 50%, 90% and 99%. The stage is part of the id. Small requests still cause one alert, and no requests cause more than four. |

A holder of a split workspace does not know the stage, so it counts its denials, and a census shows that there are new ones. The version alone could not tell a denial before a stage from one after it.

## Counting before a raise

A split workspace missed a threshold if its limit rose before the next census, and its later alerts then had other ids than an unsplit one's or a restored one's.
`AlertsBeforeARaiseTest` showed that in five of six ways to raise a limit.

Judging the first census after the raise by the old limit would cost nothing. But with a range away that census may come an hour later, and would send false alerts. So the census comes first, and the raise gets `busy` without it.
A waiting change goes on even if the census fails, since its workspace decides nothing until then. It takes none after a period's end, which first gave three periods a `final` by the old list.

Those two cases still lost a threshold. Waiting for the absent range would have stopped the whole workspace, and home's own partial sum lacks just the range that matters.
So each holder notes its work in the step in which it adopts a raise (`UncountedRaises`). The note is a counter like any other, so splits, merges and censuses carry it with no code of their own.
Home keeps the old limit and list in the watch, and judges the notes' sum by them before it looks at anything newer. Work only grows, so a stale note can never send a false alert, and the ids come out as an unsplit workspace's.

## Changes that apply late

After an outage, a credit's expiry or a waiting plan applies as of its own instant, but the look for alerts comes afterwards. That look kept an ended period's highest limit, so it lost a threshold that only an expiry or a cut had reached.
It had also given the outage's later periods the old list, if a wallet's step came before the change.

| Option | Verdict |
|---|---|
| Look as of each event's instant | A look at an earlier time would watch periods again that other limits have told as final. |
| Leave periods unjudged while a change is due | Only a watch with its list keeps a period from being forgotten in a long outage. |
| The late event itself corrects the watch | Chosen. It sets the limit while the wallet is still in that period, and a late PUT rewrites the lists of the periods after it. A sole holder notes its work before a late raise, as the others do. |

`LateThresholdsTest` demands the same thresholds with no outage and with three, split and unsplit. One case was left, which [release 0.9.0 mends](alerts-from-state.md#events-that-apply-late).

## A row with half a refund

In seed 8 of `037248134`, a threshold of 150% came with a limit of 248, work of 363 and nothing refunded. The first guess was a cut of a soft limit, but the 48 were a refund.
Home had granted it and the key's holder had yet to count it. So the threshold was right, at 315 of 200, and the row was torn. An alert's row now counts the room that home has given back. The audit did not change.

## The webhook's connections

Both of the JDK's HTTP clients try only a name's first address. Apache's tries each in turn, so the webhook and the command line now use it.
OkHttp would try them side by side, but it rewrites paths and resends requests by itself, and the command line must know of every attempt. It was not tried.

`Retry-After` quiets the whole node, and not one alert, since a receiver's limit is on all posts. Its alerts go on coming round, and are refused without a post.
A wait counts for an hour at most, or one answer could outlast an alert's day.
