"""If every node is frozen, a user's 503 waits only until one wakes, and is not left billed (G3).

All three nodes are frozen for 18 s while 40 users call through nginx. Two wake and decide again.
With CONTROL=1 all three wake.
"""

import collections
import http.client
import http.server
import signal
import time
from pathlib import Path

from connectors_kit import CONTROL, exchange, secured
from harness import PORT, SCRATCH, eventually, program, require, spawn, verdict
from outside_kit import background

served, codes = [], collections.Counter()


class App(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        served.append(1)
        self.send_response(200)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def start_nginx():
    text = Path("deploy/gateways/nginx.conf").read_text()
    (SCRATCH / "users").write_text("ann:{PLAIN}pw\n")
    edits = {f"10.0.0.{i + 1}:7400": f"127.0.0.1:{PORT + i}" for i in range(3)} | {
        "0.0.0.0:8080": f"127.0.0.1:{PORT + 20}",
        "10.0.1.1:8000": f"127.0.0.1:{PORT + 21}",
        "/etc/tallyhall/users": f"{SCRATCH}/users",
        "/etc/tallyhall/ca.pem": str(api.ca),
        "YOUR_DECIDE_TOKEN": api.token("nginx", "decide"),
    }
    for old, new in edits.items():
        text = text.replace(old, new)
    require("10.0." not in text, "an address was not replaced")
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temps = "".join(f"{kind}_temp_path {SCRATCH}/{kind};" for kind in kinds)
    (SCRATCH / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {SCRATCH}/pid; error_log {SCRATCH}/error.log;"
        f"events {{ worker_connections 4096; }} http {{ access_log off; {temps} {text} }}"
    )
    spawn([program("nginx", "nginx"), "-e", SCRATCH / "error.log", "-c", SCRATCH / "nginx.conf"])


def ask():
    link = http.client.HTTPConnection("127.0.0.1", PORT + 20, timeout=120)
    return exchange(link, "GET", "/", {"Authorization": "Basic YW5uOnB3"})[0]


def keep_asking(until):
    while time.time() < until:
        codes[ask()] += 1
        time.sleep(0.02)


def billed():
    row = api.usage("acme")["requests"]
    return row["used"] - row["refunded"]


cluster, api = secured("400m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 10**6)
http.server.ThreadingHTTPServer.request_queue_size = 500
background(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 21), App).serve_forever)
start_nginx()
require(eventually(lambda: ask() == 200, 20), "nginx serves nobody")
users = [background(keep_asking, time.time() + 8) for _ in range(40)]
time.sleep(5)
cluster.signal(signal.SIGSTOP, 0, 1, 2)
time.sleep(18)
cluster.signal(signal.SIGCONT, *range(3 if CONTROL else 2))
require(eventually(lambda: ask() == 200, 30), "the nodes that woke do not decide")
time.sleep(5)
eventually(lambda: billed() == len(served) and not any(user.is_alive() for user in users), 40)
waiting = sum(user.is_alive() for user in users)
verdict(
    f"{billed()} billed, {len(served)} served, {waiting} users still wait, answers {dict(codes)}",
    billed() != len(served) or waiting,
)
