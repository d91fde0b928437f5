# Reports: the server knows the work so far

## The problem

A caller that was killed billed nothing of its open holds, since only it knew how much work it had done. Three releases had patched one exit after another, and
the clients had 2,880 lines for keeping and billing holds. The fix is a call that gives a key's **total** so far. A total can be resent or reordered,
so the call needs no key or sequence number of its own.

## An open hold

The hold keeps the highest totals and its first size (`Progress`). A hold with no report keeps its bytes: a count of 0 limits, which no hold has, marks the new fields.

An expiry with totals can need a shortfall, a claim on home, or a wait for other expired holds. All of that existed for a commit that came in time.
So **an expiry with totals is a commit that came at the expiry**. Apply tries it with its proof withheld. If it is short it becomes a waiting commit, which any leader resumes.
In a scarce split workspace that costs one more entry and up to one sweep, 10 ms.

I first meant the sweeper to log that commit itself. But a report that is ahead in the log may extend the hold, which the commit would then end early.
The sweeper also told the pipeline that every expiry was on its way and could not fail. That is no longer true of totals beyond the hold, and a charge on another meter would have been wrongly denied.

## Work after the hold

A record never changes, and a late report must raise the bill. These were reasoned, and only the last was built:

| Option | Why not, or what it costs |
|---|---|
| Overwrite the record | A look-up takes any record that it finds in memory, unless a file is an hour newer. A merge drops the old version, so a backup's digests stop matching, and a feed would lose a row. |
| Keep the late total in the heap | It must last as long as the record, 24 hours or more. An outage that expires a million holds leaves a million. |
| Open a hold of size 0, and bill at its expiry | It writes a record a minute instead of one a second. But it still needs the records, beside a second kind of hold in images, splits and restores. |
| **Add a record for each excess** | The store, snapshots and backups need no change. The newest of n is found in about 2 log n probes, and a key with none costs one. |

An addition shares the first half of its key's hash, so no split parts them. Its position includes the hold's `decided_at`, so a key that is used again finds none of the old ones.
It is logged as a record is, and so gets claims, overage and pursuit unchanged.

The price is that an ended hold's answer can change. A look-up of one, and any commit but a plain replay, now takes a place in the log, and so needs a quorum.
A deposed leader can replay a plain commit without a report that a later leader has billed. That is the commit's first answer, which a slow network could deliver as late, so it is no wrong one. A place in the log would cost every resent commit a second trip, just when the leader is slow.
`committed` gives running sums, so `billed` is `amounts` plus `shortfall` and did not have to travel.

## Growing a hold

A report stores its totals first, and grows the hold in a second command. Growth in a scarce budget is a claim of a new kind, whose denial leaves the hold as it was.
Once the totals are stored the attempt may not say `busy`, so a growth that times out or meets a split answers `"grown": false`.

## A restore

A line gives totals, and a backup may have any part of them: with the open hold, in its commit, or in additions. `ReportedWork` turns a key's lines into one line for each bill,
and the existing biller places those. A hold that no longer fits is restored empty and already due, so its totals are still billed.

## What I got wrong

The simulation found each of these.

| My belief | What happened | Fix |
|---|---|---|
| Additions outlive their hold's record, being younger | Records expire by the file. Past the retention a look-up found the hold without its additions, and a report would have billed them again. | Such a key counts as forgotten. Late work is `too_old` once the key's last bill is older than the retention. |
| A commit's answer never changes, so identical commits may share one | A commit that joined one already sent was told a bill that a report had since raised. | It asks again, in all three clients. |
| A hold's size is what was reserved | A restore gave a released hold its grown size, so a resent reserve was a `mismatch`. | It keeps the first size. |

## Figures

`ApplyHarness 100 10 1 0`, on four cores of a crowded machine, in alternation with 0.5.0. The digests are equal. The new build also has that release's other changes to the ledger.

| Nanoseconds a command | Runs | Median |
|---|---|--:|
| 0.5.0 | 281, 319, 291, 333, 316, 292, 230, 237, 304, 307, 278 | 292 |
| With reports | 216, 303, 341, 337, 296, 250, 347, 353, 358, 318, 256 | 318 |

The runs scatter by more than the medians differ, so a loss of up to a tenth is neither shown nor ruled out. A command allocates 167 bytes instead of 163.

`bench workloads/streams.json` ran on three processes, through a killed leader and a split, until the budget ran out: 9,037 keys, about 1,080 reports and settlements a second, and no violation.

| Planted bug | Seeds that catch it |
|---|--:|
| `expiry-drops-the-totals` | 19 of 40 |
| `late-report-is-billed-again` | 17 of 40 |
| `totals-fall` | 14 of 40 |
| `growth-is-not-held` | 5 of 40 |
| `restore-misses-late-work` | 4 of 24 |
| `restore-drops-the-totals` | 0 of 24, so a test catches it |

## Left

The audit does not judge whether `"grown": false` was right; only the plain model does, one call at a time. The history check and the escrow model know no reports.
A report extends its hold from its arrival, since a second round trip each second would double a stream's messages. A late copy can therefore keep a hold open longer.

## Growth and newer limits

A model that tested reports on real processes downgraded a workspace by `replace`, from a million a month to 20 a day. A hold of 10 then grew to 900,000, while a charge of 21 was denied: growth asked only the limits that had admitted the hold.
Growth is new room, so a change must bind it. Charging it to the new limits too would give a hold several times of admission. Instead a hold no longer grows once its meters have a live limit that it was not admitted under (`ReportTest.aHoldDoesNotGrowPastALimitThatWasPutSince`).
