"""`webhook set` prints the secret that signs the alerts (docs/alerts.md, GW21), and exit 0 means that this
is the outcome (CL33).

A proxy is slow with the first attempt of `webhook set URL --new-secret`, so the command sends a second
under the same ticket. The first arrives after the command has ended. With CONTROL=1 nothing is delayed.
"""

import base64
import hmac
import http.client
import http.server
import threading

from harness import PORT, charge, eventually, put, require, tallyhall, verdict
from operator_kit import CONTROL, found, url

delays, alerts = [] if CONTROL else ["one"], []
go_on, delivered = threading.Event(), threading.Event()


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        is_late = self.headers["Tallyhall-Ticket"] != "none" and delays and delays.pop()
        if is_late:
            go_on.wait()
        link = http.client.HTTPConnection("127.0.0.1", PORT)
        link.request("PUT", self.path, body, dict(self.headers))
        answer = link.getresponse()
        content = answer.read()
        if is_late:
            return delivered.set()
        self.reply(answer.status, content)

    def do_POST(self):
        """It also stands in for the receiver."""
        alerts.append((self.headers, self.rfile.read(int(self.headers["Content-Length"]))))
        self.reply(200, b"")

    def reply(self, status, content):
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *_):
        pass


found([0])
server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 3), Proxy)
threading.Thread(target=server.serve_forever, daemon=True).start()
hook = url(3) + "/alerts"
require(tallyhall("webhook", "set", hook, "--url", url(0)).returncode == 0, "no webhook")
done = tallyhall("webhook", "set", hook, "--new-secret", "--url", url(3))
go_on.set()
require(CONTROL or delivered.wait(20), "the first attempt was not delivered")
if done.returncode != 0:
    require("unknown" in done.stderr, done.stderr)
    verdict("the command said unknown", False)

put("acme", 100, alert_at=[50])
charge("acme", "k", 60)
require(eventually(lambda: alerts, 20), "no alert came")
headers, body = alerts[0]
signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
secret = base64.b64decode(done.stdout.strip().removeprefix("whsec_"))
expected = "v1," + base64.b64encode(hmac.digest(secret, signed, "sha256")).decode()
fits = expected in headers["webhook-signature"].split()
verdict(
    f"the command exited 0, and its secret {'fits' if fits else 'does not fit'} the alerts",
    not fits,
)
