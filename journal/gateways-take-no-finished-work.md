# Gateways take no finished work

## The problem

In 0.7.0 Envoy could report finished work with `op=record`. It never resends that call, so one node's memory and disk held the only copy of a bill. Six known issues came from that: a vouch, a revoked token, the retention, a lost range's backlog, a kill, and requests that had been denied.
Each earlier fix had narrowed one of them, with an estimate of the cluster's time, a history of honoured tokens, spare copies, a mark for files that had been begun, and an hourly change of places. Envoy's circuit breaker could also drop a record before any node saw it, and nothing in a node can mend that.

## The choice

| Option | Outcome |
|---|---|
| A queue for each range | It mends only the backlog, and must follow splits and merges. |
| **Refuse the call, and bill from the [proxy's log](billing-from-an-access-log.md)** | Chosen. The log is a copy that no failure of a node can take. |

Envoy does not wait for the answer to such a call, so a refusal is also logged and counted, and a sample alert pages on it.

## What is left to store

Refunds and withdrawals must still outlast an outage. Any node may repeat one at any time, so the store is a ring of files. A turn reads about 2,000 calls, begins them for one second, with 64 at a time for each workspace, and appends what stays undecided. Untried calls come first.

- A withdrawal's token is not checked again. Its secret shows that its sender made the charge.
- The 202 used to follow the next flush, even one that failed. It now follows the call's own write. Otherwise the node answers 504 after 2.5 s, and nginx goes to another.
- The first design ran everything on the thread that writes. A stuck disk would then have stopped refunds that 0.7.0 still made. So calls that stay unwritten for a second are tried from memory, on an I/O thread.
- Skipping a stalled workspace for the rest of a round would make rounds shorter. It was not built, since a lost range has many workspaces, and the worst round stays as long.
- A withdrawal for a forgotten key is answered `voided`, though the charge is still billed. The first version logged that if the call was 12 hours old by the node's clock, which a slow clock defeats. Now the call gives its age, and the cluster says `too_old`. The node logs that, and closes the key all the same.

Files keep the bytes of 0.7.0, and records in them are finished. Each says how old it is. Sending those that were never sent without an age would bill them after any wait, but an old copy of the disk would then bill them twice. So one that is older than the retention is logged, as it was.

## When the application is down

| Proxy | Tried | Outcome |
|---|---|---|
| nginx | Withdraw unless `$upstream_bytes_sent` shows that something was sent | It is exact. It also covers nginx's own 500 after a charge. |
| Envoy | Log the key on the flags `UF`, `UH` and `UO`, and refund from the log | The refund ran. Envoy did not, so the settings are only parsed against its definitions. |
| Traefik | Ask the application before the charge | It costs a request, and leaves the moment between the two steps, which [its log now covers](checks-of-0.8-edges.md#refunds-behind-traefik). |

Traefik's `errors` middleware was rejected without a run. It has no secret to withdraw with, and cannot tell its own 502 from the application's.

Envoy's circuit breaker counts the calls of all workspaces together. Any bound that traffic can reach lets one stalled workspace shut the others out, so the settings lift it. Each call ends within 3 s, and a node shares its own room fairly.
