"""After `unknown`, "run it again" (cli/README.md) gives a token, and none is left that nobody has seen.

A proxy in front of the node loses the answer to the first `tokens create`. With CONTROL=1 it loses none.
"""

import http.client
import http.server
import json
import threading

from fleet import CONTROL, Fleet, say
from harness import PORT, require, verdict
from runbook_kit import command, url

loses = [] if CONTROL else ["one"]


class Proxy(http.server.BaseHTTPRequestHandler):
    def relay(self):
        link = http.client.HTTPConnection("127.0.0.1", PORT)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        link.request(self.command, self.path, body, dict(self.headers))
        answer = link.getresponse()
        content = answer.read()
        if "token" in json.loads(content) and loses and loses.pop():
            return
        self.send_response(answer.status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = relay

    def log_message(self, *_):
        pass


nodes = Fleet("--lanes=1")
nodes.found(range(3))
server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 9), Proxy)
threading.Thread(target=server.serve_forever, daemon=True).start()
for tries in (1, 2):
    done = command("tokens", "create", "gateway", "--scopes", "decide", "--url", url(9))
    say(f"try {tries} exits {done.returncode}: {done.stderr.strip()}")
    if done.returncode == 0:
        break
require(not loses, "no token was made")
listed = json.loads(command("tokens", "list", "--url", url(0), "--json").stdout)["tokens"]
verdict(
    f"after {tries} tries the operator has {int(done.returncode == 0)} token, and the cluster {len(listed)}",
    done.returncode != 0,
)
