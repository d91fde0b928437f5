"""Records that release 0.7.0 stored for Envoy must be billed once by a later release.

A node of 0.7.0 takes 6,000 in an outage, and is killed. The others come back, the proxy's token is
revoked, and that node starts on this release.
"""

import time

import harness
from connectors_kit import secured
from harness import at_once, eventually, require, verdict
from outside_kit import Grpc, is_ready, metric
from release_kit import launcher_of


def report(_):
    proxy = Grpc(api, token)
    for _ in range(1_000):
        proxy.begin({"workspace": "acme", "op": "record", "meter": "tokens", "hits": 1})
        time.sleep(0.002)
    proxy.finish()


this_release, harness.LAUNCHER = harness.LAUNCHER, launcher_of("0.7.0", "80c6d829")
cluster, api = secured("256m", "--", "--warm-up-seconds=0")
api.limit("acme", "tokens", 10**9, "lifetime")
token = api.token("proxy", "decide")
report(0)
require(eventually(lambda: api.usage("acme")["tokens"]["used"] == 1_000, 30), "0.7.0 bills nothing")
cluster.kill(1, 2)
time.sleep(15)
at_once(report, range(6), 6)
time.sleep(1)
cluster.kill(0)
cluster.start(1, 2)
require(eventually(lambda: is_ready(api, 1), 90), "the cluster is not back")
require(api.call("DELETE", "/v1/admin/tokens/proxy", node=1)["status"] == "ok", "no revocation")
command = cluster.nodes[0]["command"]
cluster.nodes[0]["command"] = [this_release, *command[command.index("node") :]]
cluster.start(0)
require(eventually(lambda: is_ready(api, 0), 90), f"the node is not ready: {cluster.log(0)[-3:]}")
eventually(lambda: time.sleep(1) or metric(api, "gateway_follow_ups") == 0, 120)
billed = api.usage("acme")["tokens"]["used"] - 1_000
verdict(f"{billed} of 6000 stored records are billed", billed != 6_000)
