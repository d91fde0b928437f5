"""No request is decided against credit at or after its expiry, and what holds leave of it is gone (BL4, BL6).

Two holds of 100 lie on a promotion of 200, beside 1,000 of paid credit. The promotion expires. One hold then grows by 100,
the other is released, and the first bills 200. Only 100 of that was ever the promotion's, so the paid credit must keep 900.
With CONTROL=1 the release comes before the growth.
"""

from bills_kit import CONTROL, Customer, leap_to, start
from harness import verdict

_, hour = start()
acme = Customer("acme")
acme.limit(0)
acme.grant("promotion", 200, hour + 600)
acme.grant("paid", 1000)
for key in ("a", "b"):
    acme.do("reserve", key, 100, ttl_ms=3_000_000)
leap_to(hour + 900)
steps = [lambda: acme.do("report", "a", 100, hold={"t": 200}), lambda: acme.do("release", "b")]
for step in reversed(steps) if CONTROL else steps:
    step()
acme.do("report", "a", 200, final=True)
grants = acme.get("/limits/t/grants")
left = sum(it["left"] for it in grants["grants"])
expired = sum(it["left"] for it in grants.get("expired", []))
verdict(
    f"the paid credit has {left} left and {expired} expired, where 900 and 100 are right",
    left != 900,
)
