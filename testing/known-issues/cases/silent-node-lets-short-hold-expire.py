"""A live scope with a short time to live must keep its hold when one extension gets no answer.

clients/README.md: the client "extends the hold", so the time to live "says only how soon a dead process's
hold is freed". Each scope holds a whole limit for 2 s at a time, and works for 6 s. Its first
extension is lost on the way, as with a node that has just frozen. That call gives up after a third of
the time to live, a moment after the look that should repeat it, so the next one leaves at the expiry.
Another caller then takes the room, and the scope's work is overage on a hard limit.
0.6.0's clients pass. CONTROL=1 loses nothing. TTL sets the seconds.
"""

import os
import re
import time

from clients_kit import CONTROL, Link, start
from harness import Nodes, charge, put, require, usage, verdict

TTL, ROUNDS = float(os.environ.get("TTL", 2)), 3
SOURCES = {
    "python": """
import os, sys, time
from tallyhall import Client
client, ttl = Client(os.environ["URL"]), float(sys.argv[1])
while True:
    with client.reservation(input("ready\\n"), {"t": 100}, ttl=ttl):
        time.sleep(3 * ttl)
""",
    "typescript": """
import { Client } from "tallyhall";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
const [client, ttlMs] = [new Client(process.env.URL), 1000 * process.argv[2]];
for (;;) {
  console.log("ready");
  const workspace = `${await once(process.stdin, "data")}`.trim();
  await client.withReservation(workspace, { t: 100 }, { ttlMs }, () => sleep(3 * ttlMs));
}
""",
}
lost = set()


def lose_first_extension(data):
    found = re.search(rb'"workspace": ?"([^"]+)"', data)
    if found and b"ttl_ms" in data and b"amounts" not in data and found[1] not in lost:
        lost.add(found[1])
        time.sleep(0 if CONTROL else 600)


def await_callers():
    require(
        all(caller.stdout.readline() == "ready\n" for caller in callers.values()), "a caller failed"
    )


Nodes().start_all()
link = Link(lose_first_extension)
callers = {
    name: start(name, source, TTL, env={"URL": link.url}) for name, source in SOURCES.items()
}
await_callers()
overage = {name: [] for name in SOURCES}
for turn in range(ROUNDS):
    for name, caller in callers.items():
        put(f"{name}{turn}", 100)
        caller.stdin.write(f"{name}{turn}\n")
    time.sleep(2 * TTL)
    print({name: charge(f"{name}{turn}", "other", 100)["status"] for name in SOURCES})
    await_callers()
    for name in SOURCES:
        overage[name].append(usage(f"{name}{turn}")["overage"])
require(len(lost) == ROUNDS * len(SOURCES), "an extension was not seen")
verdict(f"overage on hard limits of 100: {overage}", any(map(any, overage.values())))
