"""An orderly restart must not turn away the requests that Envoy charges meanwhile.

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
turns, sent, allowed = itertools.count(), 0, 0


def is_allowed(node):
    try:
        proxy = Grpc(api, token, node)
        stream = proxy.begin({"workspace": "acme", "meter": "tokens"})
        proxy.finish(3)
        return proxy.bodies.get(stream, b"")[5:7] == b"\x08\x01"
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
        allowed += any(
            is_allowed(healthy[next(turns) % len(healthy)])
            for _ in range(3 if "retry_policy" in settings else 1)
        )
        sent += 1
require(not cluster.alive(0), "the node did not stop")


def billed():
    row = api.call("GET", "/v1/workspaces/acme/usage", node=1)["usage"][0]
    return row["used"] - row["refunded"]


eventually(lambda: billed() == sent, 10)
verdict(
    f"of {sent} requests, {allowed} allowed and {billed()} billed", {allowed, billed()} != {sent}
)
