"""`low_balance` must come once after each grant, since its receiver pays a top-up for each id.

A prepaid customer has spent a credit of 1,000 down to 20, and the alert for `alert_below` 100 has come.
Before that top-up is granted, the customer lowers `alert_below` to 50. There has been no grant, change
of size or new period, so right is one id. CONTROL=1 puts 100 again.
"""

import http.server
import json
import threading
import time

from harness import PORT, URL, charge, eventually, put, require, tallyhall, verdict
from operator_kit import CONTROL, found, must

ids = set()


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        if (
            json.loads(self.rfile.read(int(self.headers["Content-Length"])))["type"]
            == "low_balance"
        ):
            ids.add(self.headers["webhook-id"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 20), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
found([0])
done = tallyhall("webhook", "set", f"http://127.0.0.1:{PORT + 20}/", "--url", URL)
require(done.returncode == 0, f"no webhook: {done.stderr}")
put("acme", 0)
must(
    "POST",
    "/v1/workspaces/acme/limits/t/grants",
    {"key": "payment-1", "amount": 1000, "expires_at": "never"},
)
put("acme", 0, alert_below=100)
require(charge("acme", "job", 980)["status"] == "allowed", "the work was not charged")
require(eventually(lambda: len(ids) == 1, 20), f"the first alert did not come alone: {ids}")
put("acme", 0, alert_below=100 if CONTROL else 50)
time.sleep(8)
verdict(f"{len(ids)} ids of low_balance for one grant", len(ids) != 1)
