"""What the cases on bills and alerts share: one node whose clock can leap, and a receiver of alerts."""

import http.server
import json
import os
import threading
import time
from datetime import UTC, datetime

from harness import (
    PORT,
    URL,
    Nodes,
    at_once,
    charge,
    eventually,
    is_healthy,
    require,
    settle,
    split,
    tallyhall,
    verdict,
)

CONTROL = bool(os.environ.get("CONTROL"))
HOUR = 3600
_ahead, _count = 0.0, 1
_posts = []


def now():
    """The cluster's time."""
    return time.time() + _ahead


def stamp(seconds):
    text = datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")
    return text.replace("+00:00", "Z")


def leap_to(seconds):
    """Sets every node's time of day ahead, through the documented call of `--testing`."""
    global _ahead
    require(seconds >= now(), "the steps took too long")
    _ahead = seconds - time.time()
    for i in range(_count):
        answer = settle("POST", "/v1/testing/skew", {"ms": int(_ahead * 1000)}, i)
        require(answer["status"] == "ok", f"the clock was not set: {answer}")
    time.sleep(0.3 if _count == 1 else 2)
    require(eventually(lambda: all(is_healthy("ready", i) for i in range(_count)), 60), "not ready")


def start(count=1, flags=(), leaps=True, heap="400m"):
    """Starts the nodes, and returns them and the next full hour. If it leaps, it does so to just after that."""
    global _count
    _count = count
    nodes = Nodes(count, ("--testing", "--warm-up-seconds=0", *flags), f"-Xmx{heap}").start_all()
    hour = (now() // HOUR + 1) * HOUR
    if leaps:
        leap_to(hour + 5)
    return nodes, hour


def receive_alerts():
    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            alert = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            _posts.append(
                {"id": self.headers["webhook-id"], "type": alert["type"], **alert["data"]}
            )
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 11), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    done = tallyhall("webhook", "set", f"http://127.0.0.1:{PORT + 11}/", "--url", URL)
    require(done.returncode == 0, f"no webhook: {done.stderr}")


def must(status, method, path, body=None):
    answer = settle(method, path, body)
    require(answer["status"] == status, f"{method} {path} {body}: {answer}")
    return answer


def plan(name, **limits):
    must("ok", "PUT", f"/v1/plans/{name}", {"limits": limits})


class Customer:
    """A workspace whose meter is t."""

    def __init__(self, name):
        self.name, self.path = name, f"/v1/workspaces/{name}"

    def split(self, ways=3):
        split(self.name, ways)

    def limit(self, size, name="t", period="hour", **more):
        body = {"limit": size, "period": period, "meter": "t", **more}
        return must("ok", "PUT", f"{self.path}/limits/{name}", body)

    def change(self, **fields):
        return must("ok", "PUT", self.path, fields)

    def grant(self, key, amount, expires="never"):
        """expires is "never", a time in seconds, or None for a plain grant."""
        body = {"key": key, "amount": amount}
        if expires:
            body["expires_at"] = expires if expires == "never" else stamp(expires)
        return must("granted", "POST", f"{self.path}/limits/t/grants", body)

    def ask(self, op, key=None, amount=None, **more):
        body = {"workspace": self.name, **({"key": key} if key else {}), **more}
        if amount is not None:
            body["amounts"] = {"t": amount}
        return settle("POST", f"/v1/{op}", body)

    def do(self, op, key, amount=None, **more):
        status = {"record": "committed", "commit": "committed", "report": "reported"}
        status |= {"refund": "refunded", "release": "released"}
        answer = self.ask(op, key, amount, **more)
        wanted = "committed" if more.get("final") else status.get(op, "allowed")
        require(answer["status"] == wanted, f"{op} {key}: {answer}")
        return answer

    def get(self, path):
        return must("ok", "GET", self.path + path)

    def row(self, name="t", of=""):
        return next(row for row in self.get(f"{of}/usage")["usage"] if row["name"] == name)

    def invoice(self, since, before):
        return self.get(f"/usage?ended_from={stamp(since)}&ended_before={stamp(before)}")["usage"]

    def posts(self, kind):
        return [it for it in _posts if it["workspace"] == self.name and it["type"] == kind]

    def alerts(self, kind):
        """One for each webhook-id, as a receiver counts them."""
        return list({it["id"]: it for it in self.posts(kind)}.values())


def charge_users(nodes, users, job, amount, seconds=40):
    """Charges each user of the workspace big once, in batches, and returns those that were allowed. It stops if most nodes die."""
    allowed, deadline = [], time.time() + seconds

    def bill(first):
        todo = users[first : first + 1000]
        while todo and time.time() < deadline:
            alive = [i for i in range(nodes.count) if i not in dead(nodes)]
            if len(alive) <= nodes.count // 2:
                return
            requests = [
                {
                    "op": "charge",
                    "workspace": "big",
                    "subject": it,
                    "key": f"~for-k7q2xw9z/{it}/{job}",
                    "amounts": {"t": amount},
                }
                for it in todo
            ]
            node = alive[first // 1000 % len(alive)]
            answers = settle("POST", "/v1/batch", {"requests": requests}, node, seconds=1).get(
                "answers"
            )
            if answers:
                allowed.extend(
                    it
                    for it, answer in zip(todo, answers, strict=False)
                    if answer["status"] == "allowed"
                )
                todo = [
                    it
                    for it, answer in zip(todo, answers, strict=False)
                    if answer["status"] != "allowed" and "share" not in answer.get("message", "")
                ]

    at_once(bill, range(0, len(users), 1000), 4)
    return allowed


def dead(nodes):
    return [i for i in range(nodes.count) if nodes.process[i].poll() is not None]


def judge_survival(nodes, story):
    """Starts the nodes that have died again, and ends the case."""
    eventually(lambda: len(dead(nodes)) == nodes.count, 3)
    died = dead(nodes)
    causes = {nodes.log(i)[-1][-34:] for i in died}
    for i in died:
        nodes.start(i)
    eventually(lambda: len(dead(nodes)) >= len(died), 20)
    node = next((i for i in range(nodes.count) if i not in dead(nodes)), 0)
    status = charge("other", "k", seconds=5, node=node)["status"]
    verdict(
        f"{story}, {len(died)} of {nodes.count} nodes died{f' {causes}' if died else ''}, {len(dead(nodes))} again after a restart, and another workspace got {status}",
        bool(died) or status != "allowed",
    )
