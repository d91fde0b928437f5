"""`"grown": false` may come only if the hold has ended or the room does not fit (API18).

A stream holds 100. Its customer upgrades from 10,000 to 1,000,000 a month and gets an anchor, as docs/plans.md advises.
The stream then asks for 200. With CONTROL=1 the upgrade sets no anchor.
"""

from bills_kit import CONTROL, Customer, now, plan, stamp, start
from harness import require, verdict

start()
plan("free", t={"limit": 10_000, "period": "month"})
plan("pro", t={"limit": 1_000_000, "period": "month"})
acme = Customer("acme")
acme.change(plan="free")
acme.do("reserve", "stream", 100, ttl_ms=600_000)
acme.change(plan="pro", **({} if CONTROL else {"anchor": stamp(now() - 1)}))
answer = acme.do("report", "stream", 90, hold={"t": 200})
require(answer["hold"] == "open", answer)
rooms = [row["remaining"] for row in acme.get("/usage?include_deleted=true")["usage"]]
verdict(
    f"an open hold asked for 100 more, with {rooms} remaining: grown is {answer['grown']}",
    not answer["grown"],
)
