# Invoicing by window

## The problem

Invoices were exported with one `--at` instant a month. In Europe/London, with the instant at midnight UTC, that skips
March and bills October twice. An anchored or replaced limit has other boundaries again, so no one instant suits every
workspace. The remedy is to select periods by their end: every period has one, so adjoining windows share none and miss none.

## Who walks the periods

| Option | Result |
|---|---|
| The command line computes boundaries from the definitions | Rejected. Its zone rules may differ from those that the cluster logged. |
| It reads `usage?at=`, and steps to each `period_end` | The first plan, and wrong. A deleted limit has no row in a period that it did not use, so a walk cannot get past such a period to a used one. Nor can a missing row be told from a forgotten period. |
| The node selects them, in one read | Chosen. It has every limit that the workspace ever had, and one census covers all the rows. |

## Deleted limits

A live limit's window must lie in its last 40 periods. By that rule an hourly limit, replaced a year ago, would fail every
export for good. So a deleted limit is read from its stored periods, which are the only ones that can have usage, and
fails a window only if some were dropped that may have ended in it. For that to hold, a read no longer stores empty periods
for a deleted limit: 42 such reads pushed out the periods that had usage.

## Customers who are not ready

One workspace used to fail the export for all. Now it can be [set aside](bugs/one-hold-blocks-all-invoices.md), and a window can
[pick kinds of period](bugs/old-rate-limit-blocks-all-invoices.md).

## The byte-order mark

A spreadsheet garbles UTF-8 without one, and a program that does not expect one misreads the first column's name. The export
has the mark only if it has a letter beyond ASCII, so programs whose exports were plain ASCII go on as before. The price is
that such a program first meets the mark with its first accented name.

## A window from one first to the next

`--ended-between 2027-01-01 2027-02-01` gave December. Including the window's end would mend that only in UTC and east of it, and a program with such windows would skip one month, in silence, when it upgraded.
So a bare first of the month is refused, and the same instant written out is taken.

## Limits that an instant no longer reaches

A read with `at` leaves them out, which the console needs. `export --at` now also reads a window of one millisecond, which is refused for such a limit. A new field in the read would have done the same, but needed a new form on the wire.

## Prepaid work

The manual's one formula billed again what credit had paid. A final row's `limit` less the size gives that credit only if there was no cut, rollover, plain grant or late refund.
`overage` is exact in every case, so the manual now bills only that on a limit that is paid beforehand.
