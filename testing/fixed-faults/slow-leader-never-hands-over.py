"""A node that has been slow for about a second hands its leadership to followers that are well
(core/cluster.md).

Here the leader of a workspace with 100 charges a second gets 520 ms of delay, and has 30 s to hand
over. With 100 ms, as a control, it must do so too. The argument, if any, is another delay. From 600
ms on, an election may depose it by chance.
"""

import itertools
import statistics
import sys
import threading
import time

from harness import Nodes, call, eventually, put, require, settle, verdict

DELAY_MS, PATIENCE = int(sys.argv[1]) if sys.argv[1:] else 520, 30
nodes = Nodes(3).start_all()
put("w", 10**9)
waits = []


def charge_once(key):
    began = time.time()
    call("POST", "/v1/charge", {"workspace": "w", "key": key, "amounts": {"t": 1}}, node=2)
    waits.append(time.time() - began)


def load():
    for n in itertools.count():
        threading.Thread(target=charge_once, args=(f"k{n}",), daemon=True).start()
        time.sleep(0.01)


def leader():
    return settle("GET", "/v1/admin/ranges?workspace=w", node=2)["ranges"][0]["leader"]


def seconds_to_hand_over(delay_ms):
    """It slows the node that leads, since balancing could undo a move to another."""
    require(eventually(leader, 10), "nobody leads")
    i = int(leader().removeprefix("node"))
    logged = len(nodes.log(i))
    require(
        call("POST", "/v1/testing/slow", {"delay_ms": delay_ms, "for_ms": 40_000}, i)["status"]
        == "ok",
        "not slowed",
    )
    began = time.time()
    waits.clear()
    eventually(lambda: leader() not in (f"node{i}", None), PATIENCE)
    took = time.time() - began
    noticed = any("Handing over leadership" in line for line in nodes.log(i)[logged:])
    print(
        f"{delay_ms} ms: led for {took:.1f} s, median wait {statistics.median(waits or [float('nan')]) * 1000:.0f} ms, knew it was slow: {noticed}"
    )
    call("POST", "/v1/testing/slow", {"delay_ms": 0, "for_ms": 1}, i)
    return took


threading.Thread(target=load, daemon=True).start()
time.sleep(10)
require(seconds_to_hand_over(100) < 10, "the control did not hand over")
time.sleep(10)
took = seconds_to_hand_over(DELAY_MS)
verdict(
    f"with {DELAY_MS} ms of delay the slow node led for {'over ' * (took >= PATIENCE)}{took:.0f} s",
    took >= 10,
)
