# Traefik billed a CONNECT that it refused

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** 10 of 10 such requests were billed, and none reached the application.

**Cause.** Traefik's own proxy answers 501 after the middlewares have charged.

**Fix.** The router leaves that method out.

**Cost.** None.

**Tests.** `test_a_connect_is_not_billed`, and `traefik-bills-connect-that-it-refuses.py`.
