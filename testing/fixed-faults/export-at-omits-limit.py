"""`export --at` must fail if a limit no longer reaches that time, and not leave it out.

A customer has a monthly limit and one by the minute, and the clock then moves on by two hours.
"""

import time
from datetime import UTC, datetime

from harness import URL, Nodes, charge, put, require, tallyhall, verdict


def text(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="seconds")


nodes = Nodes(1).start_all()
put("acme", 100)
put("acme", 100, "minute", "rate", meter="t")
require(charge("acme", "k", 7)["status"] == "allowed", "the charge failed")
then = text(time.time())
nodes.set_clocks(text(time.time() + 7200))
everything = tallyhall("export", "--at", then, "--url", URL)
named = tallyhall("export", "--at", then, "--name", "t", "--url", URL)
require(named.returncode == 0 and ",100,7," in named.stdout, f"no export by name: {named.stderr}")
verdict(
    f"exit {everything.returncode}: {everything.stderr.strip()}",
    everything.returncode != 1 or everything.stdout or "rate" not in everything.stderr,
)
