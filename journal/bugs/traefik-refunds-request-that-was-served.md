# A user behind Traefik got a refund by hanging up

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** The application answered 429, the user hung up within the body, and `bill-log` refunded 10 of 10 requests.

**Cause.** A 429 without an origin's status was taken as proof that nothing had been sent. Traefik logs no origin's status for a response that it aborts.

**Fix.** A refund also needs `RetryAttempts`, since Traefik retries only what it has not sent. The rate limiter's header `X-Retry-In` would be weaker, because an application can pass one on. A line from the old settings, which lacks that field, is named and not refunded.

**Cost.** `traefik-log.yaml` keeps one more field.

**Tests.** `test_traefik_refunds_no_429_that_the_application_cuts_short`, `LogFollowerTest.traefiksLineRefundsOnlyWhatWasNeverSent`, and `traefik-refunds-request-that-was-served.py`.
