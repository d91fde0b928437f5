# A record ends with its workspace's life

## The problem

A purge ends about 25 hours after the deletion, but records expire by the file, and can last 28 hours or more. A record names meters and limits by index, and a workspace that returns begins its indexes again.
The only check was that the indexes existed. A model's random programs on real nodes found three results.

- A key of the first life was answered with the second life's meters. If those were in another order, the leader threw, and the resend ended the next leader.
- A grant under an old key answered `granted` and gave nothing.
- A look-up showed 7 `images` as 7 of another meter.

Reading the code showed three more. The feed had the same check. A voided or bound key outlived the purge. A split workspace kept its last 1,024 changes, so the PUT of a second sign-up replayed and made no limit.

## The options

| Option | Why not |
|---|---|
| Delete the records in the purge | They lie in immutable files, on every replica and in backups. |
| Make the purge wait for the files | Each node expires its own, and a longer retention keeps them again. |
| Put the life's number in each record | It adds a byte to a record of four, and a removed workspace leaves nothing to count on from. |
| Keep the instant of each purge | A range would keep something of every customer that it ever had, and stored data has no such instants. |
| Pass over a record that is older than both the retention and the first limit | This was the first patch. Raising the retention brings the records back. A refund made during the purge is still within the retention. A holder whose time is a little behind home's loses a live hold's record early. |

## The rule

A purge takes at least 25 hours in which the workspace has no limit, and a PUT calls it off. So the two lives' decisions lie over a day apart, and the first limit's creation time is already stored, in every format, in every holder and in backups.
`RecordLife` draws the line a day before that time. A refund or a late report goes by the time of its key's decision. Nothing new is stored, and the answer for a bill does not depend on the present time.

A voided key, a binding and a refused change need no limit, and so can be made at the very end of a purge. A finish-only answer must stay true, and a late copy of the deletion must not delete the next life.
So these end only once they are also older than the retention. The purge outlasts that for all that came before the deletion.

From format 8, an account that is forgotten drops its remembered changes. One that had already come back under format 7 keeps them, since nothing tells their life.

## A change's whole request

A keyed PUT's id hashed the values of its fields, but not which of them were left out. So a copy that turned an option off replayed the first answer.
The first patch put that into the id. But 0.7.0's Java client works ids out itself, and every PUT that names its meter would get `mismatch` when resent across the upgrade.
Instead the record of a change has a second hash, of the omitted fields, from format 8. A record without it matches as before, which also suits a restore, whose logs may not say what was left out.

A plan's limits do not fit in a record, so a replay rebuilt them, wrongly if the plan had changed. No change of a plan answers with its limits now.

**Tests.** `PurgedKeysTest` and `OmittedFieldsTest`, and `purged-key-stops-cluster.py` and `purged-grant-key-gives-nothing.py` in `testing/fixed-faults`.
