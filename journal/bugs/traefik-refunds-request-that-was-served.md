# A user behind Traefik got a refund by hanging up

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** The application answered 429, the user hung up within the body, and `bill-log` refunded 10 of 10 requests.

**Cause.** A 429 without an origin's status was taken as proof that nothing had been sent. Traefik logs no origin's status for a response that it aborts.

**Fix.** A refund needs the rate limiter's header `X-Retry-In`. Since an application could pass one on, a last middleware marks each of its answers with `Tallyhall-Served`. A line from the old settings has neither, and is named and not refunded. The field `RetryAttempts` was tried first, but with it Traefik 3.7.1 gave no refund for a request that it had retried.

**Cost.** The application's answers have one more header.

**Tests.** `test_traefik_refunds_no_429_that_the_application_cuts_short`, `LogFollowerTest.traefiksLineRefundsOnlyWhatWasNeverSent`, and `traefik-refunds-request-that-was-served.py`.
