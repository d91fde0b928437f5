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

From format 8, an account that is forgotten drops its remembered changes. 
## Changes that format 7 kept across a purge

A remembered change has no time, and we first thought that nothing could tell its life. But the list is in order, versions only rise within a life, and a forgotten limit keeps its last version and size.
So `PastLives` finds two bounds, once, at the account's first command under format 8. A restore does the same for its images.

| Change | Proof | A late copy |
|---|---|---|
| Earlier | This life has not reached its version, had another size at it, or answered a lower version later. The same then holds for all before it. | Counts as new. |
| Present | No forgotten limit ever had its version, or it follows such a change, or it was made under format 8. | Replays. |
| Any other | Both lives can have made it. | Gets `conflict`, and changes nothing. |

The last kind cannot be decided. Take a first life that puts 100 and then 1,000 under key K, and a second that puts 100, 1,000 and 500 without keys. Swap the lives in which K is used, and 0.7.0 stores the same bytes, but the copy must be made in one case and replayed in the other.
The purge's own remembered answer would narrow this. It was left out, since a deletion without a change id leaves none, and one that was called off looks the same. Within the retention the change's record answers first, so only copies that are over a day late can be refused.

## A change's whole request

A keyed PUT's id hashed the values of its fields, but not which of them were left out. So a copy that turned an option off replayed the first answer.
The first patch put that into the id. But 0.7.0's Java client works ids out itself, and every PUT that names its meter would get `mismatch` when resent across the upgrade.
Instead the record of a change has a second hash, of the omitted fields, from format 8. A record without it matches as before, which also suits a restore, whose logs may not say what was left out.

A plan's limits do not fit in a record, so a replay rebuilt them, wrongly if the plan had changed. No change of a plan answers with its limits now.

**Tests.** `PurgedKeysTest` and `OmittedFieldsTest`, and `purged-key-stops-cluster.py` and `purged-grant-key-gives-nothing.py` in `testing/fixed-faults`.
