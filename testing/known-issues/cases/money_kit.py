"""What the cases on credit, refunds and rollover share: a customer with one limit, named t."""

import os
import time
from datetime import UTC, datetime

from harness import at_once, instant, put, require, settle, split, usage, verdict

CONTROL = bool(os.environ.get("CONTROL"))


def stamp(seconds):
    text = datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")
    return text.replace("+00:00", "Z")


def sleep_until(seconds):
    time.sleep(max(0, seconds - time.time()))


def ending_in(seconds):
    """An anchor with which the present minute ends that soon."""
    return stamp(int(time.time()) + seconds - 60)


def plan(name, size, period="month", **more):
    body = {"limits": {"t": {"limit": size, "period": period, **more}}}
    answer = settle("PUT", f"/v1/plans/{name}", body)
    require(answer["status"] == "ok", answer)


class Customer:
    def __init__(self, name, ways):
        self.name, self.ways, self.path = name, ways, f"/v1/workspaces/{name}"

    def must(self, status, method, path, body=None):
        answer = settle(method, path, body)
        require(answer["status"] == status, f"{method} {path} {body}: {answer}")
        return answer

    def spread(self):
        if self.ways > 1:
            split(self.name, self.ways)
            self.ways = 1

    def limit(self, size, period="month", **more):
        put(self.name, size, period, **more)
        self.spread()

    def change(self, **fields):
        self.must("ok", "PUT", self.path, fields)
        self.spread()

    def grant(self, key, amount, expires="never"):
        """expires is "never", a time in seconds, or None for a plain grant."""
        body = {"key": key, "amount": amount}
        if expires:
            body["expires_at"] = expires if expires == "never" else stamp(expires)
        self.must("granted", "POST", f"{self.path}/limits/t/grants", body)

    def take_back(self, key):
        return self.must("taken_back", "DELETE", f"{self.path}/limits/t/grants/{key}")["amount"]

    def do(self, op, key, amount=None, **more):
        status = {"record": "committed", "commit": "committed", "report": "reported"}
        status |= {"refund": "refunded", "release": "released"}
        body = {"workspace": self.name, "key": key, **more}
        if amount is not None:
            body["amounts"] = {"t": amount}
        wanted = "committed" if more.get("final") else status.get(op, "allowed")
        return self.must(wanted, "POST", f"/v1/{op}", body)

    def fits(self, amount):
        body = {"workspace": self.name, "amounts": {"t": amount}}
        return settle("POST", "/v1/check", body)["status"] == "allowed"

    def left(self):
        grants = self.must("ok", "GET", f"{self.path}/limits/t/grants")["grants"]
        return {grant["key"]: grant["left"] for grant in grants}

    def row(self):
        return usage(self.name)

    def rows(self, query="include_deleted=true"):
        return self.must("ok", "GET", f"{self.path}/usage?{query}")["usage"]

    def next_period(self):
        """Waits for the next period. The steps since the last wait must have taken only one."""
        row = self.row()
        require(getattr(self, "start", row["period_start"]) == row["period_start"], "too slow")
        self.start = row["period_end"]
        sleep_until(instant(self.start) + 1.2)


def judge(story, expected):
    """Runs story(customer) on a whole and a split workspace. Each must give what is expected."""
    customers = [Customer("whole", 1), Customer("split", 3)]
    names = [customer.name for customer in customers]
    results = dict(zip(names, at_once(story, customers, 2), strict=True))
    verdict(f"expected {expected}, got {results}", any(got != expected for got in results.values()))
