# A node's own late attempt extended a hold again

**Found by** a model, a tester of the core, first with the history check.

**How it showed.** The link from a node to the leader lost its packets for 2 s. One `extend` was answered by its second attempt. When the link healed, the first arrived,
and the hold ended 1.8 s after the `expires_at` that had been answered. No amount was wrong.

**Cause.** An extension counts from its entry's stamp, and nothing made two attempts one.

**Fix.** `Resender` gives each extension a random `call_id`, in a node and in the Java client. It is logged with the command, and each replica's node notes it on applying (`MadeExtensions`).
A leader that has the id only looks at the hold. So it also holds if the attempt reaches a later leader, and a restart that forgets ids has closed the connections too.
A node of 0.4.0 refuses the new tag, and gets the call again without an id.

**Not taken.** Counting from the time at which the node got the call: one wrong clock would then shorten holds. Using `first_sent_at` as the id: two extensions of one key may share it, and the second would be lost.

**The other calls** that a node resends were read. Decisions, commits, releases and grants have keys, limit changes and the directory's have tickets, and reads change nothing.
A split and a `vouch` can be repeated, and a move has an id.

**Cost.** 8 bytes a call, and up to 1 MiB a node. Beside 0.4.0 an extension takes two attempts, and is not protected. Nor is it after 49,000 other extensions, on a replica that skipped the entry by a snapshot,
or if an HTTP caller sends it again itself, which is a new call. The hold then lasts longer, as before.

**Tests.** `LateExtensionTest` and `CallIdTest`. The audit judged each attempt's expiry by that attempt's start. For attempts with one id it now takes the first start, which is what the caller is promised.

**Still open in 0.5.0.** A model reproduced the forgotten id: after 49,000 other extensions the late attempt extends again (`expectedToFailNorDoesOneThatManyOtherExtensionsHaveOvertaken`). No amount is wrong, but an abandoned hold outlasts the `expires_at` that was answered, by the attempt's delay.
No small fix was found, and none was built. A larger table only moves the bound. A leader that has forgotten ids cannot refuse what it does not know, since every new extension is such a call.
An id kept with the hold would change the format of images, and would cover only the hold's last extension.

**Closed in 0.6.0.** A call now reads the leader's time once, and every attempt asks for that time plus its `ttl_ms`. Taking the later expiry makes a repeat harmless, so the ids and their table are gone.
The time is read through the log, since a suspended leader's own clock would shorten the hold. An extension therefore takes two round trips.

My first version let every overdue read send an extension of its own. Over links of 3 s the copies queued at their key, no refusal could speak for all of them, and the call never ended:
about one seed in 1,000 was stuck. Now only the live attempt sends, and a forwarded extension gets twice the allowance.

A Java client of 0.5.0 still sends an id, which is ignored, so its late attempt extends again. So does any attempt until the upgrade ends, and a late [report](../reports.md).
