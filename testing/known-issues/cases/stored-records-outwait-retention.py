"""Envoy's records that were never sent on must be billed, however long their node was stopped.

A node takes 100 records in an outage, and is stopped. It starts 30 hours later by the cluster's
clocks. With CONTROL=1 it is 3 hours.
"""

import time

from connectors_kit import CONTROL
from harness import eventually, require
from records_kit import Records


def move_clock(node):
    def is_moved():
        ahead = {"ms": (3 if CONTROL else 30) * 3_600_000}
        return records.api.call("POST", "/v1/testing/skew", ahead, node=node)["status"] == "ok"

    require(eventually(is_moved, 60), f"node {node}'s clock was not moved")


records = Records("--max-clock-jump-hours=48")
records.lose_majority()
records.send(100)
records.stop_their_node()
records.cluster.start(1, 2)
records.await_ready(1, 2)
move_clock(1)
move_clock(2)
time.sleep(10)
records.await_ready(1, 2)
records.cluster.start(0)
move_clock(0)
records.judge()
