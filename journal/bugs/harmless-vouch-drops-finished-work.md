# After a vouch that lost nothing, finished work can get `too_old`

**Found by** a model that tested [a vouch's mark](vouch-leaves-no-mark.md). It is fixed for records.

**How it showed.** After a power cut, one machine stayed dead, and the operator vouched for two sound folders. Records that were first sent during the outage were then refused. The same happens to [Envoy's stored records](vouch-drops-records-that-waited-on-disk.md) that had an attempt in doubt, or whose node was killed.

**Why we first thought that no rule could take them.** Take a key that was first sent before B's last start, and two histories. In the first, it reached no node, and B rebooted on its own disk.
In the second, A and B decided it while C was cut off, and B rebooted on a copy from before that. A is lost in both, and B and C have the same bytes and get the same calls.
So they must give the same answer. In the second history, deciding the key is a second decision, which may differ from one that a caller has acted on or a reader of the feed has billed. Refusing is allowed, and that is not.

**What we narrowed.** Work that is first sent over a minute after the last start is billed, however long the range then waits for its operator.
That minute is the rest of the bug. `first_sent_at` comes from the caller's clock, so without it a lost key from a caller whose clock is a little ahead would be decided twice. A shorter allowance only moves that edge.

**Not built.** Nodes could remember the keys that they turned away while the range waited. That shows that a key was sent then, but not that it was never sent before.

**Fix.** That argument guards a wrong vouch, which lies outside the promises, and pays for it with work that a right vouch must keep. A record is never denied, and a key is lost together with its usage, so the mark now passes over records.
After a wrong vouch, a reader of the feed may get a second row for such a key.

**Other finished work.** A commit or report has a hold, which a right vouch keeps, so the mark never refused it. After a wrong vouch we kept `too_old` for them.
`not_found` would make the client bill the work under its record key. That counts twice if the range lost only the key's binding, and the hold lives on with its subject in another range.

**Tests.** `UnknownKeysTest`, and `harmless-vouch-drops-finished-work.py` and `wrong-vouch-bills-a-record-once.py` in `testing/fixed-faults`.
