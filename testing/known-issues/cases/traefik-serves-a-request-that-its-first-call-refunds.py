"""A request that the application has served stays billed (docs/gateways.md, "When the application is down").

Traefik calls the gate through a TCP balancer. The range's leader is cut off from its peers for 1.5 s, with two charges
waiting in it. The balancer ejects it and closes its connections, so Traefik repeats those calls on another node, and
serves them. CONTROL=1: the balancer ejects nobody.
"""

import contextlib
import socket
import time

from connectors_kit import secured
from edge_kit import CONTROL, application, background, bill_securely, traefik, visit
from harness import PORT, SCRATCH, eventually, require, verdict

LOG, RELAY, links = SCRATCH / "tallyhall.log", PORT + 14, []


def carry(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def close_links():
    old, links[:] = links[:], []
    for link in old:
        with contextlib.suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT + node))
        links.extend((near, far))
        background(carry, near, far)
        background(carry, far, near)


cluster, api = secured("300m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 1000)
token, served, node = api.token("proxy", "decide", "billing"), application(), 0
background(relay, socket.create_server(("127.0.0.1", RELAY)))
traefik(api, token, LOG, gate=RELAY)
for _ in range(6):
    leader = api.must("GET", "/v1/admin/ranges?workspace=acme")["ranges"][0]["leader"]
    away = node = [it["name"] for it in cluster.nodes].index(leader)
    close_links()
    require(eventually(lambda: visit() == 200, 20), "no request was served")
    cut = api.call("POST", "/v1/testing/partition", {"from": "servers", "for_ms": 1500}, node=away)
    require(cut["status"] == "ok", cut)
    codes = []
    users = [background(lambda: codes.append(visit())) for _ in range(2)]
    time.sleep(0.5)
    if not CONTROL:
        node = (node + 1) % 3
        close_links()
    for user in users:
        user.join()
    print("the users get", codes)
    time.sleep(4)
time.sleep(5)
bill_securely(api, token, LOG)
row = api.usage("acme")["requests"]
billed = row["used"] - row["refunded"]
verdict(f"{billed} requests are billed, and {len(served)} were served", billed != len(served))
