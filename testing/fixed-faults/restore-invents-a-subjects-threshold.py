"""`threshold` is sent when work reaches that percentage, without refunded work (BL14). A restore names a
period whose alerts the logs do not determine (BK11, cli/restore.md).

After the backup, a user with a limit of 100 reserves 50, is charged 40, has that refunded, and commits
the 50. Its work never passes 50%, and the old cluster sends nothing. With CONTROL=1 there is no
refunded charge.
"""

import http.server
import json
import threading
import time

from harness import PORT, put, require, tallyhall, verdict
from operator_kit import CONTROL, Books, backup, found, url

alerts = []


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        alerts.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


found([0])
server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 3), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
require(tallyhall("webhook", "set", url(3), "--url", url(0)).returncode == 0, "no webhook")
put("acme", 100, per="subject", alert_at=[80])
backup()
books = Books()
calls = [("reserve", "stream", {"t": 50}, {"subject": "ann"})]
if not CONTROL:
    calls += [("charge", "failed", {"t": 40}, {"subject": "ann"}), ("refund", "failed", None, {})]
for op, key, amounts, more in [*calls, ("commit", "stream", {"t": 50}, {})]:
    time.sleep(2)
    status = books.decide(op, "acme", key, amounts, **more)["status"]
    require(status in ("allowed", "refunded", "committed"), status)
time.sleep(5)
require(not alerts, f"the old cluster sent {alerts}")

done = books.restore("--with-webhook", "--accept-guesses")
require(done.returncode == 0, f"the restore failed: {done.stderr}")
named = json.loads(done.stdout)["undetermined"]
time.sleep(8)
print(*alerts, sep="\n")
verdict(
    f"the old cluster sent no alert, and the restored one {len(alerts)}; {len(named)} periods are named",
    bool(alerts) and not named,
)
