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
