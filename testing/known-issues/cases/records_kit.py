"""Envoy's records at node 0 of a secured cluster, for cases that keep them waiting there."""

import time

from connectors_kit import secured
from harness import eventually, require, verdict
from outside_kit import Grpc, is_ready, metric


class Records:
    def __init__(self, *flags):
        self.cluster, self.api = secured("256m", "--", "--warm-up-seconds=0", *flags)
        self.api.limit("acme", "tokens", 10**9, "lifetime")
        self.token, self.sent = self.api.token("proxy", "decide"), 0
        self.send(1)
        require(eventually(lambda: self.billed() == 1, 20), "the first record was not billed")

    def send(self, count):
        proxy = Grpc(self.api, self.token)
        for _ in range(count):
            proxy.begin({"workspace": "acme", "op": "record", "meter": "tokens", "hits": 1})
            time.sleep(0.002)
        proxy.finish()
        self.sent += count

    def billed(self):
        return self.api.usage("acme")["tokens"]["used"]

    def lose_majority(self):
        """Returns once node 0 doubts the proxy's token."""
        self.cluster.kill(1, 2)
        time.sleep(15)

    def stop_their_node(self):
        self.cluster.signal(15, 0)
        require(eventually(lambda: not self.cluster.alive(0), 30), "node 0 did not stop")

    def await_ready(self, *nodes):
        is_back = eventually(lambda: all(is_ready(self.api, i) for i in nodes), 90)
        require(is_back, "the cluster is not back")

    def judge(self):
        def is_done():
            gauges = ("gateway_follow_ups", "gateway_stored_bytes")
            return not any(metric(self.api, name) for name in gauges)

        self.await_ready(0)
        require(eventually(is_done, 120), "calls still wait")
        print(*[line for line in self.cluster.log(0) if "Gave up" in line][:1])
        verdict(f"{self.billed()} of {self.sent} records are billed", self.billed() != self.sent)
