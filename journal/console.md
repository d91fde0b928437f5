# The console's search, plots and changes

## Search and ranking

Workspaces and subjects are stored by hash, so there is no order by name or by usage to read.

| Option | Why it lost or won |
|---|---|
| An index by name or usage | Every charge of a subject would pay for it. |
| A filter in the listing call | It still visits every account, on the decision thread, for each letter that is typed. |
| **Read all pages once, and search in the browser** | 100,000 names are about 100 calls, and typing costs the cluster nothing. |

A list is read again only after 30 times as long as the last read took. Beyond a million names or 200,000 subjects, the page says that it is incomplete.

A read of history must name its labels, and nothing lists them, so the user types one.

## Changes

A refresh redraws in place and keeps the first button with its handler. So a dialog reads its limit anew when it opens, and sends that version as `if_version`.
One dialog has one key. After a lost answer it says that the outcome is not known, and confirming again is safe.

Three traps showed while writing it:

- Confirm appears where Review was, so a double click would confirm unread. The second click is ignored.
- A browser resolves `grants/..` to the limit's own path. A grant's key therefore goes in the query.
- A token with only `billing` cannot read holds or look keys up. Widening that scope would have been simpler, but the page leaves those parts out instead.

The screenshots showed a limit in overage with a green bar, and a sliding limit as wholly free among the allotments. Both are mended.

## A grant's key is typed

Four fixes in a row tried to stop a top-up from being made twice: a key for each dialog, [a memory of lost grants](bugs/console-grants-twice.md) in the browser, [a search for equal grants](bugs/console-grants-twice-at-another-address.md), and [keys made of the day and the amount](bugs/console-misses-spent-twin.md).
Each moved the edge. With the last, a colleague's equal grant stood for a lost one, and a top-up was still made twice from two tabs, across midnight, or if only one try had a typed key.

Two equal grants may be one top-up or two, and nothing in the console can tell which. The worker can, so since 0.8.0 a grant needs the id of its payment or ticket, and all four mechanisms are gone for grants. The price is one more field, and that a mistyped id is another grant.

## Half of the truth

A model that worked as support found every figure equal to the API's, and was still misled six times. Each time the page left out a fact.

| Where | What it says now |
|---|---|
| The review of a plan | Each limit that is gained, lost or changed, what becomes of its grants, and which calls will be refused. A plan keeps only its newest version, so for a workspace on an older one the review says "if that came from" its plan. A dry run in the API would be exact, but is a new feature. |
| A take-back under a hold | How much the holds have, from the grant's `left` before the call. It said "Took back 0". |
| The ranking of subjects | It subtracts refunds, and explains the larger size. |
| The list and the plot | A read that had not ended counted as a refresh, and no longer does. The plot has its time. |
| A deleted workspace | The usage that is still invoiced, and every view calls it deleted. |
| An open hold | What it has reported, which the look-up now gives. |
