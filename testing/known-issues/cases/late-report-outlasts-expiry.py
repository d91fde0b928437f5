"""A hold must end at the `expires_at` that its last report was answered with.

docs/promises.md: "A hold stops counting within a second of its expiry". Here a caller makes one `report`
call. The network delays its first try by 6 s, and the client's second try is answered. The late copy
then extends the hold again, so a charge is still denied 2 s after that expiry. CONTROL=1 delays nothing.
"""

import time

from clients_kit import CONTROL, Link, start
from harness import Nodes, charge, put, require, usage, verdict

CALLER = """
import os
from tallyhall import Client
client = Client(os.environ["URL"])
assert client.reserve("acme", {"t": 1000}, key="job", ttl=5)
print(client.report("acme", "job", {"t": 100}, ttl=5).expires_at.timestamp())
"""
delays = [] if CONTROL else [6]


def delay_first_report(data):
    if b"report" in data and delays:
        time.sleep(delays.pop())


Nodes().start_all()
put("acme", 1_000)
expiry = start(CALLER, env={"URL": Link(delay_first_report).url}).stdout.readline()
require(expiry, "the report was not answered")
time.sleep(float(expiry) + 2 - time.time())
held, status = usage("acme")["held"], charge("acme", "next", 900)["status"]
verdict(
    f"2 s after the answered expiry, {held} is held and a charge that fits is {status}",
    status != "allowed",
)
