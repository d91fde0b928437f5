"""With the shipped Envoy settings, one stalled workspace must not have another's users turned away.

Envoy fails a call at once if as many are open as its circuit breaker allows, which by default is
1,024. This is a stand-in with that one rule, before real nodes. One workspace makes 900 charges a
second while its split stalls for 8 s, and another makes 100. CONTROL=1 splits without a stall.
"""

import re
import time
from pathlib import Path

from connectors_kit import CONTROL, secured
from harness import require, verdict
from outside_kit import Grpc, background

settings = Path("deploy/gateways/envoy.yaml").read_text()
given = [re.search(rf"max_{kind}: *(\d+)", settings) for kind in ("requests", "pending_requests")]
MOST = min(int(bound[1]) if bound else 1024 for bound in given)


def run(rate, seconds):
    """Returns how the calls of the second workspace ended, and the most that were open."""
    began, made, peak, others = time.time(), 0, 0, []
    while made < rate * seconds:
        for link in links:
            link.read(0.001)
        while made < min(rate * (time.time() - began), rate * seconds):
            made += 1
            link, workspace = links[made % len(links)], "acme" if made % 10 else other
            peak = max(peak, under_way := sum(len(each.open) for each in links))
            stream = under_way < MOST and link.begin({"workspace": workspace, "meter": "t"})
            if workspace == other:
                others.append((link, stream))
    for link in links:
        link.finish()
    return [link.bodies.get(stream, b"")[5:7] == b"\x08\x01" for link, stream in others], peak


def range_of(workspace):
    return api.must("GET", f"/v1/admin/ranges?workspace={workspace}")["ranges"]


_, api = secured("700m")
api.limit("acme", "t", 10**9)
api.must("POST", "/v1/admin/split", {"workspace": "acme", "ways": 2, "pin": True})
stalled = {each["id"] for each in range_of("acme")}
other = next(f"w{i}" for i in range(99) if range_of(f"w{i}")[0]["id"] not in stalled)
api.limit(other, "t", 10**9)
token = api.token("proxy", "decide")
links = [Grpc(api, token, node) for node in range(3)]
run(100, 10)
run(400, 10)
split = {"workspace": "acme", "ways": 4} | ({} if CONTROL else {"stall_ms": 8_000})
background(api.call, "POST", "/v1/admin/split", split)
allowed, peak = run(1_000, 8)
require(CONTROL or peak >= 1024, f"the stall kept only {peak} calls open")
verdict(f"{sum(allowed)} of {len(allowed)} allowed, with up to {peak} calls open", not all(allowed))
