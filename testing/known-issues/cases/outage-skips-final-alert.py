"""Every period of a limit with alerts must get its `final` alert, also across an outage.

docs/alerts.md: `final` is sent "when a period's figures can no longer change, even if they are
zero", though it excuses an outage, which should only "cost time" (docs/promises.md). Periods last a
minute, and the node is down for 80 s. The invoice then has a final row that no alert ever names.
CONTROL=1 leaves the node running.
"""

import http.server
import json
import os
import threading
import time

from harness import (
    SPARE_PORT,
    URL,
    Nodes,
    end,
    eventually,
    put,
    require,
    settle,
    tallyhall,
    usage,
    verdict,
)

told = set()


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if alert["type"] == "final":
            told.add(alert["data"]["usage"]["period_end"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


nodes = Nodes().start_all()
server = http.server.ThreadingHTTPServer(("127.0.0.1", SPARE_PORT), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()
hook = tallyhall("webhook", "set", f"http://127.0.0.1:{SPARE_PORT}/", "--url", URL)
require(hook.returncode == 0, hook.stderr)
anchor = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 15))
put("w", 100, "minute", anchor=anchor, alert_at=[100])
first = usage("w")["period_end"]
down = os.environ.get("CONTROL") != "1"
if down:
    end(nodes.process[0])
time.sleep(80)
if down:
    nodes.start_all()
time.sleep(6)
window = f"ended_from={first}&ended_before={usage('w')['period_end']}"
rows = settle("GET", f"/v1/workspaces/w/usage?{window}")["usage"]
ends = {row["period_end"] for row in rows if row["final"]}
eventually(lambda: ends <= told, 20)
require(told and len(ends) > 1, f"{len(told)} alerts for {len(ends)} periods")
verdict(f"{len(ends - told)} of {len(ends)} final periods got no alert", bool(ends - told))
