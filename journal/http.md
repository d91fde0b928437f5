# HTTP on every node

## Forward through the client library

Any node must accept any request, and must never call an attempt in doubt `moving` or `busy`. The Java
client already has that logic and is simulated, so each I/O thread owns one, with an in-process link
to its own node. A call is parsed, routed and answered on one thread. Redirecting instead would have
pushed routing and the rule about doubt onto every caller.

Two things differ from an ordinary client. The node does not stamp `first_sent_at`, since a node whose
clock is two days behind would turn every new key into `too_old`. And it gives up after 2 s: enough to
hide a failover, and short enough that a stalled range is reported honestly.

Single calls cost about nine times the CPU of batched ones, two thirds of it on the I/O threads, which
pay a read and a write for each call. Batches were fast enough with Jackson's tree model that a
streaming parser was never written.

## Strict where leniency could charge

| Input | Usual treatment | Why it is `invalid` here |
|---|---|---|
| Bad or overlong UTF-8 in a body, path or header | Replaced or normalised | Two keys would become one, and the second would be free. |
| `"amounts": null`, `"finish_only": null` | Taken as absent | A caller's bug would commit a whole hold, or charge. |
| A repeated field | The last wins | A proxy and the node could read different amounts. |
| `1.0`, `1e3` | Converted | A caller that sends floats may already have rounded. |

For the same reason `vouch` with an empty body is refused, rather than meaning every node.

## Bugs and gaps found

- A test that pipelined 1,000 requests got no answers at all. Netty's codec closes a connection that
  has too many requests decoded ahead, and one read can pass its default before reading is paused.
- A sender that stalled inside its headers was at first held for the whole idle time, because the
  decoder reports nothing until they are complete. The first byte now starts the 10-second clock.
- A PUT resent over HTTP got a new change id each time, so a late copy could undo a later change. This
  came up while the independent history checker was written. `Idempotency-Key` now gives the id.
- An account remembers 1,024 changes, and a copy that came after more undid them. A bound on an attempt's
  age needs a time that `curl` does not send, and refusing changes while the list is full would block an
  urgent cut. So a change also leaves a key record, which is kept on disk for the retention.

## Credentials

A certificate for each node would need an enrolment step for every machine, and would protect little:
any node can already write any range that it holds. So nodes share one certificate, and the private
authority's signature is the whole identity. The price is that a leak means new credentials for all.

Tokens live hashed in the directory, so revoking one needs no restart. The first admin token is a file
instead, since `status` and `vouch` are needed exactly when the directory is down.

A node without credentials trusts every local process, and that would include any web page in a
developer's browser. Requiring a JSON content type would stop plain forms, but would break the
README's bare `curl -d` and not stop DNS rebinding. Checking `Origin` and `Host` stops both.

## The launcher

Building in place would replace jars under running nodes and race with a second launcher. The
launcher instead builds a private copy of the sources and renames the result to their checksum. That
needs no lock, and `cluster.json`'s commands keep working after an edit. It gives up incremental
builds: a full one took 7 s on 32 cores. Its own files were once missing from every other clone,
hidden by an ignore rule for `dist/`.
