"""A withdrawal that a node has stored is refunded, or logged with its key and amounts (GW6, GW9).

A node takes 50 withdrawals while its peers are down, and is killed. One character of each of its files
in follow-ups/ then changes. With CONTROL=1 none does.
"""

import contextlib
import http.client
import time
from pathlib import Path

from connectors_kit import exchange
from edge_kit import CONTROL
from harness import PORT, Cluster, at_once, eventually, put, require, usage, verdict

COUNT = 50


def gate(query):
    def call(secret):
        headers = {"Tallyhall-Workspace": "acme", "Tallyhall-Meter": "t", "Id": str(secret)}
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT, timeout=9)) as link:
            return exchange(link, "GET", "/v1/gate?secret_header=Id" + query, headers)[0]

    return set(at_once(call, range(COUNT), COUNT))


cluster = Cluster("300m", "--", "--warm-up-seconds=0")
put("acme", 1000, "lifetime")
require(eventually(lambda: gate("") == {200}, 30), "not charged")
cluster.kill(1, 2)
require(gate("&unserved=true") == {500}, "not stored")
cluster.kill(0)
folder = Path(cluster.nodes[0]["data"]) / "follow-ups"
for file in [] if CONTROL else folder.glob("*.calls"):
    text = file.read_text()
    at = len(text) // 2
    file.write_text(text[:at] + ("A" if text[at] != "A" else "B") + text[at + 1 :])
cluster.start(0, 1, 2)
require(cluster.wait_ready(60), "the cluster is not back")
require(eventually(lambda: not list(folder.glob("*.calls")), 40), "the files stay")
time.sleep(1)
row, logged = usage("acme"), sum("gate-secret-" in line for line in cluster.log(0))
billed = row["used"] - row["refunded"]
verdict(
    f"{billed} of {COUNT} withdrawn requests are billed, {logged} are logged with their key,"
    f" and {len(list(folder.iterdir()))} files are left to look at",
    billed > logged,
)
