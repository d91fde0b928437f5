"""Retry-After is the wait until the amounts would fit, and a hold's expiry frees only what it has not reported.

A hold of 1,000 fills an hourly limit, has reported 900, and expires in a minute. A charge of 500 fits only in the next hour.
"""

from bills_kit import Customer, start
from harness import require, settle, verdict

start()
acme = Customer("acme")
acme.limit(1000)
acme.do("reserve", "stream", 1000, ttl_ms=60_000)
acme.do("report", "stream", 900, ttl_ms=60_000)


def wait_for(amount):
    answer = settle(
        "POST", "/v1/charge", {"workspace": "acme", "key": f"k{amount}", "amounts": {"t": amount}}
    )
    require(answer["status"] == "denied", answer)
    return answer["retry_after_ms"] / 1000


require(30 < wait_for(100) < 65, "the hold's expiry was not foreseen")
seconds = wait_for(500)
verdict(f"a charge of 500 was told to wait {seconds:.0f} s", seconds < 600)
