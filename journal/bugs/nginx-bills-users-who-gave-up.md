# nginx billed requests that it dropped when their users hung up

**Found by** a model that tested the gateways on real processes.

**How it showed.** Users gave up while the cluster stalled. Their charges were then allowed, but their requests never reached the application.

**Cause.** nginx looks at the user's connection just before it calls the application, and drops the request if that is closed. No `error_page` runs then, so nothing withdrew the charge.

**Fix.** The settings pass a charged request on even then. So the application gets what is billed, just as when a user hangs up a moment later.

**Not taken.** Only the undocumented `post_action` could ask for a refund at that point. A node cannot refund when nginx hangs up on it either, since nginx also does that before it asks another node.

**Left.** nginx cannot pass on a request whose body never arrives whole, which needed [a fix of its own](nginx-bills-unfinished-body.md).

**Cost.** The application learns of a hang-up only when it writes its response.

**Test.** `test_nginx_passes_on_a_charged_request_whose_user_has_left`.
