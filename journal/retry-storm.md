# The retry storm over HTTP

## The problem

After a freeze of 5 s at 70% of capacity, HTTP callers with a timeout of 100 ms heard almost nothing, while the leader kept deciding. The node refused none of their calls, and answered all too late.
[Earlier cures](impatient-http.md) throttled by lateness alone, and so did harm behind a slow disk.

## The rule

A node takes on only what it can answer in time, and the rest waits where waiting is free. Binary callers have a window for that. HTTP calls now wait in an `HttpIntake`, whose [rules](../server/README.md#callers-with-short-timeouts) are in the manual.
