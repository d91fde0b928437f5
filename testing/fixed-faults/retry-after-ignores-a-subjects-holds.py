"""Retry-After is the wait until the amounts would fit, also if a subject's own hold is in the way.

A subject's hold fills its limit, and expires in a minute. Its charge should be told to wait that long.
"""

from bills_kit import Customer, start
from harness import require, settle, verdict

start()
acme = Customer("acme")
acme.limit(1000, per="subject")
acme.do("reserve", "stream", 1000, ttl_ms=60_000, subject="ann")
answer = settle(
    "POST", "/v1/charge", {"workspace": "acme", "key": "k", "subject": "ann", "amounts": {"t": 500}}
)
require(answer["status"] == "denied", answer)
seconds = answer["retry_after_ms"] / 1000
verdict(f"the charge was told to wait {seconds:.0f} s, beside a hold of 60 s", seconds < 30)
