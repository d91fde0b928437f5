"""Envoy's records that waited on a node's disk must be billed after a vouch, like those in its memory.

docs/gateways.md: calls "that do not fit in memory, or are unfinished when the node stops, wait in its data
folder". One node is dead, and a second one's machine reboots. Meanwhile 6,000 streams end at the third,
whose heap is 256 MiB. The operator then vouches, which loses nothing. A record that is read from a file
gets a `first_sent_at`, and so the vouch's mark makes it `too_old`. CONTROL=1 brings the dead node back instead.
"""

import time

from connectors_kit import CONTROL, secured
from harness import at_once, eventually, require, verdict
from outside_kit import Grpc, is_ready, metric
from recovery_kit import NOTES

cluster, api = secured("256m")
api.limit("acme", "tokens", 10**9)
token = api.token("proxy", "decide")
WORK = {"workspace": "acme", "op": "record", "meter": "tokens", "hits": 1}
proxies = [Grpc(api, token) for _ in range(6)]


def report(proxy, streams):
    for _ in range(streams):
        proxy.begin(WORK)
        time.sleep(0.002)
    proxy.finish()


def billed():
    return api.usage("acme")["tokens"]["used"] - 600


at_once(lambda proxy: report(proxy, 100), proxies, 1)
require(eventually(lambda: billed() == 0, 20), "the first records were not billed")
cluster.kill(2)
time.sleep(3)
cluster.kill(1)
time.sleep(1)
at_once(lambda proxy: report(proxy, 1000), proxies, 6)
command = [word for word in cluster.nodes[1]["command"] if not word.startswith("--boot-notes")]
cluster.nodes[1]["command"] = [*command, f"--boot-notes={NOTES}"]
cluster.start(1)
time.sleep(15)
if CONTROL:
    cluster.start(2)
else:
    print(*api.call("GET", "/v1/admin/status").get("problems", [])[:3], sep="\n")
    api.must("POST", "/v1/admin/vouch", {"node": cluster.nodes[1]["name"], "accept_loss": True})
require(eventually(lambda: is_ready(api, 0), 60), "the cluster is not back")


def is_done():
    return metric(api, "gateway_follow_ups") + metric(api, "gateway_stored_bytes") == 0


require(eventually(lambda: time.sleep(1) or is_done(), 120), "calls still wait")
print(*[line for line in cluster.log(0) if "Gave up" in line][:1])
verdict(
    f"{billed()} of 6000 records are billed; {metric(api, 'gateway_abandoned_total'):.0f} given up",
    billed() != 6000,
)
