# Four small faults of the operator's tools

**Found by** models that tested or read them.

| How it showed | Fix | Test |
|---|---|---|
| After a restore had failed for want of disk, `status` said only that ranges waited. That graver state hid `restoring`. | It lists the unfinished restore as a risk. | `RestoreTargetTest` |
| By reading, a restore that was killed after `--with-webhook` and run again with `--without-webhook` kept the webhook, and said that it sent no alerts. | That second run is refused. | `RestoreWebhookTest` |
| No rule fired for lasting `moving` of 1 to 50%, although the summary of `TallyhallRefusing` said "over 1%". | The summary is true, and `TallyhallRedirecting` opens a ticket after half an hour. It does not page, since a redirected caller still gets its decision. | `deploy/alerts.test.yml` |
| `workspace set --from DATE` asked for a time because a limit per minute had an anchor. | Only periods of a day or more count. | `CommandLineDatesTest` |

**Cost.** None.
