"""A node that says that it "will go on trying" to bill Envoy's finished work must do so.

Envoy never resends that call. Two nodes of three are paused for a few seconds, in which 6,000
streams end at the third, whose heap is 256 MiB. CONTROL=1 ends only 2,000.
"""

import signal
import time

from connectors_kit import CONTROL, secured
from harness import at_once, eventually, require, verdict
from outside_kit import Grpc, metric

cluster, api = secured("256m")
api.limit("acme", "tokens", 10**9)
token = api.token("proxy", "decide")
WORK = {"workspace": "acme", "op": "record", "meter": "tokens", "hits": 1}
proxies = [Grpc(api, token) for _ in range(2 if CONTROL else 6)]


def report(proxy, streams):
    for _ in range(streams):
        proxy.begin(WORK)
        time.sleep(0.002)
    proxy.finish()


at_once(lambda proxy: report(proxy, 100), proxies, 1)


def billed():
    return api.usage("acme")["tokens"]["used"] - 100 * len(proxies)


require(eventually(lambda: billed() == 0, 20), "the first records were not billed")
began, sent = time.time(), 1000 * len(proxies)
cluster.signal(signal.SIGSTOP, 1, 2)
at_once(lambda proxy: report(proxy, 1000), proxies, 6)
cluster.signal(signal.SIGCONT, 1, 2)
print(f"the pause took {time.time() - began:.1f} s")
eventually(lambda: time.sleep(1) or metric(api, "gateway_follow_ups") == 0, 120)
told = {
    status: metric(api, f'gateway_calls_total{{protocol="grpc",status="{status}"')
    for status in ("unknown", "busy")
}
verdict(
    f"{billed()} of {sent} records are billed; answers {told}; {metric(api, 'gateway_abandoned_total'):.0f} given up",
    billed() != sent,
)
