"""nginx with the shipped gateway settings, an application behind it, and a user."""

import base64
import contextlib
import http.client
import http.server
from pathlib import Path

from connectors_kit import exchange
from harness import PORT, SCRATCH, eventually, program, require, spawn
from outside_kit import background

PROXY, APP = PORT + 12, PORT + 13


def serve():
    """Starts the application. Returns a list that gains an item for each request."""
    served = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            served.append(self.path)
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

    background(Server(("127.0.0.1", APP), Handler).serve_forever)
    return served


def visit(user="ann"):
    sign_in = {"Authorization": "Basic " + base64.b64encode(f"{user}:pw".encode()).decode()}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PROXY, timeout=30)) as link:
        return exchange(link, "GET", "/", sign_in)


def nginx(api, token):
    (SCRATCH / "users").write_text("ann:{PLAIN}pw\n")
    site = Path("deploy/gateways/nginx.conf").read_text()
    edits = {f"10.0.0.{i + 1}:7400": f"127.0.0.1:{PORT + i}" for i in range(3)} | {
        "0.0.0.0:8080": f"127.0.0.1:{PROXY}",
        "10.0.1.1:8000": f"127.0.0.1:{APP}",
        "/etc/tallyhall/users": str(SCRATCH / "users"),
        "/etc/tallyhall/ca.pem": str(api.ca),
        "YOUR_DECIDE_TOKEN": token,
    }
    for old, new in edits.items():
        require(old in site, f"the shipped settings no longer have {old}")
        site = site.replace(old, new)
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    folders = "".join(f"{kind}_temp_path {SCRATCH}/{kind};" for kind in kinds)
    (SCRATCH / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {SCRATCH}/nginx.pid;"
        f"events {{ worker_connections 4096; }} http {{ access_log off; {folders}\n{site} }}"
    )
    spawn([program("nginx", "nginx"), "-e", SCRATCH / "nginx.log", "-c", SCRATCH / "nginx.conf"])
    require(eventually(lambda: visit("nobody")[0] == 401, 10), "nginx did not start")
