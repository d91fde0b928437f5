"""An orderly restart must not lose the work that Envoy reports meanwhile.

docs/operations.md: "The node hands over its work before it exits". A caller follows
deploy/gateways/envoy.yaml: it takes the healthy nodes in turn, checks their health at that file's
interval, and resends only if the file has a retry policy. One node gets SIGTERM just after a check.
With CONTROL=1 the caller leaves that node first.
"""

import itertools
import re
import signal
import time
from pathlib import Path

from connectors_kit import CONTROL, secured
from harness import eventually, require, verdict
from outside_kit import Grpc, is_ready

settings = Path("deploy/gateways/envoy.yaml").read_text()
interval = float(re.search(r"\binterval: ([\d.]+)s", settings)[1])
cluster, api = secured()
api.limit("acme", "tokens", 10**6)
token = api.token("proxy", "decide")
turns, sent = itertools.count(), 0


def is_taken(node):
    try:
        proxy = Grpc(api, token, node)
        proxy.begin({"workspace": "acme", "op": "record", "meter": "tokens", "hits": 1})
        proxy.finish(3)
        return True
    except OSError:
        return False


for check in range(round(15 / interval)):
    began, stops = time.time(), check == round(5 / interval)
    healthy = [node for node in range(3) if is_ready(api, node)]
    if stops:
        require(healthy == [0, 1, 2], f"only {healthy} are ready")
        healthy = [1, 2] if CONTROL else healthy
        cluster.signal(signal.SIGTERM, 0)
    while time.time() < began + interval:
        any(
            is_taken(healthy[next(turns) % len(healthy)])
            for _ in range(3 if "retry_policy" in settings else 1)
        )
        sent += 1
require(not cluster.alive(0), "the node did not stop")


def billed():
    return api.call("GET", "/v1/workspaces/acme/usage", node=1)["usage"][0]["used"]


eventually(lambda: billed() == sent, 10)
verdict(f"{billed()} of {sent} records are billed", billed() != sent)
