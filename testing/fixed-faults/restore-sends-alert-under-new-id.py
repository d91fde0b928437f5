"""An alert that a restored cluster sends again must keep its `webhook-id`.

docs/alerts.md: "Each alert comes once in a period", and may arrive "more than once with the same
`webhook-id`". A customer gets its limit after the backup, passes a threshold, and its period turns
final. Then the cluster is restored with whole logs, and must send both again.
CONTROL=1 puts the limit before the backup.
"""

import collections
import http.server
import json
import threading
import time

from harness import PORT, eventually, tallyhall, verdict
from operator_kit import CONTROL, Books, backup, found, kill, now, require, url

ids = collections.defaultdict(list)


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        alert = json.loads(self.rfile.read(int(self.headers["content-length"])))
        ids[alert["type"]].append(self.headers["webhook-id"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 11), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
found([0])
done = tallyhall("webhook", "set", f"http://127.0.0.1:{PORT + 11}/alerts", "--url", url(0))
require(done.returncode == 0, f"no webhook: {done.stderr}")
books = Books()
if not CONTROL:
    backup()
books.put("acme", "t", 1000, "hour", anchor=now(15 - 3600), alert_at=[50])
if CONTROL:
    backup()
time.sleep(2)
books.decide("charge", "acme", "k", {"t": 600})
require(
    eventually(lambda: ids["threshold"] and ids["final"], 30), f"the old cluster sent {dict(ids)}"
)
kill(0)
sent = {kind: len(ids[kind]) for kind in ("threshold", "final")}
done = books.restore("--with-webhook")
if done.returncode:
    verdict(f"the restore refused whole logs: {done.stderr}", True)
delivered = eventually(lambda: all(len(ids[kind]) > count for kind, count in sent.items()), 30)
distinct = {kind: len(set(ids[kind])) for kind in sent}
verdict(
    f"sent again: {bool(delivered)}; distinct ids for one period: {distinct}",
    not delivered or max(distinct.values()) > 1,
)
