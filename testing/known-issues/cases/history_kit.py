"""What this tester's scripts share."""

import http.server
import json
import threading
import time

from harness import URL, call, require, settle, tallyhall


def listen_for_alerts(port):
    """Sets the cluster's webhook to a receiver on that port. Returns the list that alerts are added to."""
    alerts = []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            alerts.append({**alert, "id": self.headers["webhook-id"]})
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    done = tallyhall("webhook", "set", f"http://127.0.0.1:{port}/", "--url", URL)
    require(done.returncode == 0, f"the webhook was not set: {done.stderr}")
    return alerts


def lead(workspace, *leaders):
    """Makes those nodes lead the workspace's ranges, in their order. The first range is its home."""
    for _ in range(60):
        ranges = settle("GET", f"/v1/admin/ranges?workspace={workspace}")["ranges"]
        require(len(ranges) == len(leaders), f"{workspace} has {len(ranges)} ranges")
        wrong = [
            (r, f"node{i}")
            for r, i in zip(ranges, leaders, strict=False)
            if r["leader"] != f"node{i}"
        ]
        if not wrong:
            return
        for r, to in wrong:
            if r["leader"]:
                move = {"range": r["id"], "from": r["leader"], "to": to, "leader_only": True}
                call("POST", "/v1/admin/move", move)
        time.sleep(0.3)
    require(False, "leadership did not move")


def ok(method, path, body=None):
    answer = settle(method, path, body)
    require(answer["status"] == "ok", f"{method} {path}: {answer}")
    return answer
