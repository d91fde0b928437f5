"""Withdrawals that outwait their keys must each be refunded, or logged for the invoice.

A node takes 100 in an outage, and is killed. It starts again once the cluster's clocks are 30 hours
on, while its own is not. With CONTROL=1 they are 3 hours on, and all must be refunded.
"""

import hashlib
import time

from connectors_kit import CONTROL
from harness import eventually, require, verdict

from withdrawals_kit import Withdrawals


def move_clock(node):
    def is_moved():
        ahead = {"ms": (3 if CONTROL else 30) * 3_600_000}
        return requests.api.call("POST", "/v1/testing/skew", ahead, node=node)["status"] == "ok"

    require(eventually(is_moved, 60), f"node {node}'s clock was not moved")


requests = Withdrawals(100, "--max-clock-jump-hours=48")
requests.lose_majority()
requests.withdraw()
requests.cluster.kill(0)
requests.cluster.start(1, 2)
requests.await_ready(1, 2)
move_clock(1)
move_clock(2)
time.sleep(10)
requests.await_ready(1, 2)
requests.cluster.start(0)
requests.await_their_end()
lines = [line for line in requests.cluster.log(0) if "Gave up" in line]
logged = {line.split("key=")[1].split()[0] for line in lines}
keys = {"gate-secret-" + hashlib.sha256(b"%d" % secret).hexdigest() for secret in requests.secrets}
billed = requests.billed()
# The keys are forgotten by now, so the cluster cannot say which of them it has refunded.
verdict(
    f"{billed} of 100 are billed, and {len(logged & keys)} of their keys logged",
    logged != (keys if billed else set()) or billed not in (0, 0 if CONTROL else len(keys)),
)
