"""Of several limits that lack room, a denial names the one that resets last (API7).

A hold fills a split workspace's lifetime limit, and 20 users each ask for more than their hourly limit allows.
CONTROL=1 leaves the workspace whole.
"""

from collections import Counter

from bills_kit import CONTROL, Customer, start
from harness import verdict

start()
acme = Customer("acme")
acme.limit(1000, period="lifetime")
if not CONTROL:
    acme.split(4)
acme.do("reserve", "stream", 1000, ttl_ms=600_000)
acme.limit(10, name="hourly", per="subject")
named = Counter(acme.ask("charge", f"k{i}", 11, subject=f"u{i}").get("limit") for i in range(20))
verdict(f"the denials name {dict(named)}", named != {"t": 20})
