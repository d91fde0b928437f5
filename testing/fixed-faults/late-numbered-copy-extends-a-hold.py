"""A numbered extension counts its time to live from its first copy, so a late copy extends nothing (API21).

17 processes each extend one hold once, by 60 s. A copy of the first one's call arrives 50 s later.
With CONTROL=1 there are 16 processes.
"""

import http.client
import json

from bills_kit import CONTROL, Customer, leap_to, now, start
from harness import PORT, instant, require, verdict


def extend(series):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=15)
    body = json.dumps({"workspace": "acme", "key": "job", "ttl_ms": 60_000})
    link.request("POST", "/v1/extend", body, {"Tallyhall-Calls": f"{series}:1"})
    answer = json.loads(link.getresponse().read())
    require(answer["status"] == "extended", answer)
    return instant(answer["expires_at"])


start()
acme = Customer("acme")
acme.limit(1000)
acme.do("reserve", "job", 1000, ttl_ms=30_000)
expiry = [extend(series) for series in range(1, 17 if CONTROL else 18)][-1]
leap_to(now() + 50)
moved = extend(1) - expiry
verdict(f"the late copy moved the expiry by {moved:.0f} s", moved > 1)
