# The manual

With the new features, the README and `docs/` had grown to 60,000 words, and the changelog to 9,600. Most pages were tables of exact rules, ordered by the part of the system. How to resend a charge was spread over three of them.

## Options

| Option | Why not, or why |
|---|---|
| Shorten each page in place | Its length was already the result of compressing. A newcomer would still have had to join three pages. |
| Delete what no user acts on | Those who write a client or restore a cluster need the exact rules, and tests rely on them. |
| **A guide for each job, and the exact rules beside their code** | Chosen. The README and `docs/` have about 17,000 words. The release archive carries both kinds of page. |

So most of the old text moved, and little was deleted.

A test runs every `console` block on a fresh node, and demands that each answer has the fields that the page shows. Another checks every link and anchor. The table of calls is generated from the OpenAPI file.

## A newcomer's trial

A model that had seen no code did ten jobs from the release archive alone, with `curl` and the command line. All ten succeeded. The tests had passed, and had found none of these:

- The nginx settings could not work against `dev`, which refuses a `Host` that is not loopback. nginx logged nothing.
- The backup guide's example left `labels` out of the log, so a resend after the restore was a `mismatch`.
- The guides said `./tallyhall`, which a release does not have.
- Shortening had removed three rules that users do act on: a later PUT replaces a pending change of plan, `grown` can be false in a 200, and the feed must be followed all month.

All are mended, but no second trial has been made, and none with the clients.
