# Billing from an access log

## The problem

[Gateways take no finished work](gateways-take-no-finished-work.md), so `bill-log` must bill each line of a proxy's log once, whatever happens to the command, the files or the cluster. The options below were compared by reasoning, and only the chosen ones were built.

## The key

| Option | Outcome |
|---|---|
| The id | Envoy keeps a caller's `x-request-id` by default. A repeated id with the same amounts is then replayed for free. |
| The id and the line's offset | A log that is joined or appended twice is billed twice. |
| **The id and the line's time** | Chosen. The shipped formats also use ids that the proxy makes, which closes the same millisecond. |

## Where lines wait

A cursor that passes a line only once it is decided needs no queue. But one stalled workspace would then stop all others, and rotation could delete lines during an outage. So lines are first copied to the state folder, in batches that go round until they are empty.
Batches are never merged. A crash in a merge would leave two copies of a line, with different ages.

## A line's age

The cluster forgets keys, so a resend must say how old it is.

| `first_sent_at` | Outcome |
|---|---|
| None | A lost state folder bills every old line again. |
| The line's time | A weekend without the command rejects a day's lines. After a restore, it rejects every line of the outage. |
| **The first attempt that may have counted** | Chosen. It is synced before the attempt, and taken back if the answer says that nothing was done. |

A line that is no later than one that was read before, or than the state folder, may be a copy. It gets its own time. So every mistake about files can at worst name a line, and never bills it twice.
An hour's slack for lines that come out of order was dropped, since a log that is read again after a day would have billed that hour twice.

## Which file is which

| Option | Outcome |
|---|---|
| The inode and an offset | It follows neither a copy nor gzip, and misses a truncated file that has grown past the offset. |
| The first line and an offset | It skips lines if two logs begin alike, or if a power cut shortens a log that then grows. |
| The same, with the hash of the last line that was read | It is safe. But a copy that lacks the last few lines is read again from its start, and its day-old lines are all named. |
| **The same, with earlier marks that thin out** | Chosen. A file goes on from the last mark that it has. |

A rotated file that has only a part of a known log is left alone until it has been quiet for 5 s. That wait decides only what is read twice, and never an amount.

## What cannot be had

`copytruncate` drops what is written between its copy and its truncation, unless the command happened to read it. A proxy that dies loses the lines in its buffer. An earlier state folder looks like a command that was down, unless [the note beside the log](bugs/earlier-state-folder-bills-lines-again.md) has outlasted it.
