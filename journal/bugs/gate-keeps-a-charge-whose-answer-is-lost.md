# Behind Traefik and Envoy, a charge whose answer was lost stayed billed

**Found by** a model that tested on real processes.

**How it showed.** A relay closed the connection in place of the gate's answer. The request was billed and not served, or Traefik repeated the call and it was billed twice.

**Cause.** Only the answer carried the key, so nobody could name that charge.

**Fix.** The proxy has an id before it charges, and logs it if no answer lets the request through. `bill-log` releases that key, which closes it if it is unused, and refunds it if the release is refused. Envoy makes the id itself, and Traefik gets it from any node.

| Option | Verdict |
|---|---|
| The node refunds when a connection closes after its answer | A proxy that heard the answer closes connections too. |
| A reserve, and a commit in a second call | It doubles the writes, and the commit's answer can be lost as well. |
| Traefik's `errors` middleware withdraws | It also catches the application's errors, and tries only once. |
| The id as `key_header`, with the log as the only judge | The node would no longer refund when the proxy stops waiting, and a killed proxy logs nothing. |
| **An attempt, which the node refunds like a key of its own** | Chosen. |

Go's HTTP client repeats a call whose connection breaks, so two nodes may have one attempt while one of them refunds it. The call that finds the other's decision therefore lets nobody in, and refunds only if its proxy still waits.

Traefik logs requests that never reached these settings, with their users' own headers. So a line counts only with a header of the response that the settings add once they have overwritten the request's.

A model that tested the fix found that a denied user's hang-up became a rejected line (`denied-user-who-hangs-up-fails-bill-log.py`). A withdrawal that finds nothing billed is now done.

**Cost.** Behind Traefik each request makes one more call, which a node answers without the cluster. Its time was not measured. A request whose connection to the node breaks after the charge gets 504. If the first call is in doubt as well and the copy is decided first, that request is served and refunded (`traefik-serves-a-request-that-its-first-call-refunds.py`). Leaving such a charge to the log would end that, but would keep it billed if the proxy was killed, which is worse. The settings for Envoy have still not run in Envoy.

**Tests.** `GateTest.anAttemptIsRefundedIfItsProxyHasLeftOrItIsACopy`, `LogFollowerTest.aWithdrawalClosesAnUnusedKeyAndRefundsAnother`, `testing/gateways` with the real Traefik, and `traefik-bills-a-charge-whose-answer-is-lost.py`.
