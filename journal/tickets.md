# Tickets over HTTP

## A ticket is not an error

The first step of every change of a limit was answered 503. HAProxy with `observe layer7` counts that as a failure, so an import of 2,000 limits ejected all three sound nodes.

| Option | Verdict |
|---|---|
| Answer 200 to everybody | The command line of 0.5.0 takes a `busy` under 200 for a proxy's page, and an `ok` for the change itself. |
| A 4xx | Balancers pass it, but it is still an error to every dashboard. |
| A new value or name for the header | A node of 0.5.0 refuses a new value, so each client needs a fallback. It ignores a new name, and makes the change with no ticket. |
| `Prefer: ticket-ok` beside the old header | Chosen. An old node ignores it and gives its 503, and callers use any answer that has a `ticket`. |

The import now ejects no node. Each release's command line changed limits and tokens on the other's nodes. Callers of 0.5.0 still get the 503.

## Which changes need one

A request that a proxy held back looks exactly like a new one, so only a ticket or a precondition can stop it.

- A bare PUT or DELETE of a limit stays allowed. An unanswered write may take effect later in any linearizable store, and `if_version` is there.
- A late `vouch` or `remove` can lose data, and a late change of tokens can let someone in. Without a ticket they get a 428 that has one, so `curl` needs one more request.

Making a token has a precondition of sorts, that its name is unused. That holds again after a revocation, so it needs a ticket too.
