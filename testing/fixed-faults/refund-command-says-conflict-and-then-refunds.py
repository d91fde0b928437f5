"""After an attempt in doubt a command says `unknown`, never a refusal (CL33). A refund's `conflict` is
true of that resend alone (api/http.md, clients/conformance/doubts.csv).

Support runs `tallyhall refund` while the key's hold is still open. A proxy is slow with the first
attempt, so the command sends a second, which gets `conflict`. The work is then committed, and the first
attempt arrives. With CONTROL=1 the proxy delays nothing.
"""

import http.client
import http.server
import json
import threading

from harness import PORT, put, require, settle, tallyhall, usage, verdict
from operator_kit import CONTROL, found, url

delays, go_on, delivered = [] if CONTROL else ["one"], threading.Event(), threading.Event()


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_late = delays and delays.pop()
        if is_late:
            go_on.wait()
        link = http.client.HTTPConnection("127.0.0.1", PORT)
        link.request("POST", self.path, body, dict(self.headers))
        answer = link.getresponse()
        content = answer.read()
        if is_late:
            return delivered.set()
        self.send_response(answer.status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *_):
        pass


found([0])
server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 3), Proxy)
threading.Thread(target=server.serve_forever, daemon=True).start()
put("acme", 1000)
job = {"workspace": "acme", "key": "job", "amounts": {"t": 400}}
require(settle("POST", "/v1/reserve", {**job, "ttl_ms": 600_000})["status"] == "allowed", "no hold")
done = tallyhall("refund", "acme", "job", "--url", url(3), "--json", "--timeout", 8)
said = json.loads(done.stdout)["status"]
print(f"exit {done.returncode}: {done.stderr.strip()}")
require(settle("POST", "/v1/commit", job)["status"] == "committed", "no commit")
go_on.set()
require(CONTROL or delivered.wait(20), "the first attempt was not delivered")
refunded = usage("acme")["refunded"]
verdict(f"the command said {said}, and {refunded} is refunded", refunded > 0 and said != "unknown")
