"""Requests that a proxy has charged at node 0, and that it then withdraws there."""

import contextlib
import time

from connectors_kit import exchange, secured
from harness import at_once, eventually, require, verdict
from outside_kit import is_ready, metric

CONNECTIONS = 100

# The cluster has decided the withdrawal, or the node has stored it.
TAKEN = {202, 500}


def gate(connect, workspace, secrets, unserved=False, token=None):
    """Calls as the shipped nginx settings do, and returns the codes."""
    path = "/v1/gate?secret_header=Id" + ("&unserved=true" if unserved else "")
    headers = {"Tallyhall-Workspace": workspace, "Tallyhall-Meter": "t"}
    headers |= {"Authorization": f"Bearer {token}"} if token else {}

    def call(link, secret):
        return exchange(link, "GET", path, {**headers, "Id": str(secret)})[0]

    def call_some(first):
        with contextlib.closing(connect()) as link:
            return [call(link, secret) for secret in secrets[first::CONNECTIONS]]

    return [code for codes in at_once(call_some, range(CONNECTIONS), CONNECTIONS) for code in codes]


class Withdrawals:
    def __init__(self, count, *flags):
        self.cluster, self.api = secured("256m", "--", "--warm-up-seconds=0", *flags)
        self.api.limit("acme", "t", 10**9, "lifetime")
        self.token, self.secrets = self.api.token("proxy", "decide"), range(count)
        is_charged = eventually(lambda: set(self.call(unserved=False)) == {200}, 60)
        require(is_charged and self.billed() == count, "the requests were not charged")

    def call(self, unserved):
        return gate(self.api.link, "acme", self.secrets, unserved, self.token)

    def withdraw(self):
        codes = self.call(unserved=True)
        taken = sum(code in TAKEN for code in codes)
        if taken != len(codes):
            verdict(f"only {taken} of {len(codes)} withdrawals were taken", True)

    def billed(self):
        row = self.api.usage("acme")["t"]
        return row["used"] - row["refunded"]

    def lose_majority(self):
        """Returns once node 0 doubts the proxy's token."""
        self.cluster.kill(1, 2)
        time.sleep(15)

    def await_ready(self, *nodes):
        is_back = eventually(lambda: all(is_ready(self.api, i) for i in nodes), 90)
        require(is_back, "the cluster is not back")

    def await_their_end(self):
        self.await_ready(0)
        eventually(lambda: time.sleep(1) or metric(self.api, "gateway_follow_ups") == 0, 120)
        return round(metric(self.api, "gateway_abandoned_total"))

    def judge(self):
        given_up, billed = self.await_their_end(), self.billed()
        figure = f"{billed} of {len(self.secrets)} withdrawn requests are billed"
        verdict(f"{figure}; {given_up} given up", billed or given_up)
