"""One customer's reads of its history may be refused, but must end no node (BD1, BD3).

A workspace in 8 ranges bills 16 meters for 2,000 users in each of 48 hours, with the user as a label,
as docs/line-items.md advises. That is within its share of a heap of 400 MB. Then 24 callers read its
history by hour and user, and ask again if they are told to. With CONTROL=1 they give no `group`.
"""

import collections
import functools
import operator
import time

from edge_kit import CONTROL, one_node
from harness import (
    UNSETTLED,
    at_once,
    call,
    put,
    require,
    settle,
    split,
    verdict,
)

METERS, READERS = [f"output-tokens-of-the-model-number-{i}" for i in range(16)], 24
PATH = "/v1/workspaces/acme/usage/history?by=hour" + ("" if CONTROL else "&group=user")


def record(hour, users):
    fields = {"op": "record", "workspace": "acme", "amounts": dict.fromkeys(METERS, 1)}
    calls = [fields | {"key": f"{hour}-{i}", "labels": {"user": f"user-{i}"}} for i in users]
    while calls:
        answers = settle("POST", "/v1/batch", {"requests": calls})["answers"]
        calls = [
            it for it, answer in zip(calls, answers, strict=False) if answer["status"] in UNSETTLED
        ]


def is_running():
    return nodes.process[0].poll() is None


def read(_):
    seen = []
    while time.time() < deadline and is_running() and "ok" not in seen:
        answer = call("GET", PATH, timeout=20)
        seen.append(answer["status"])
        time.sleep(answer.get("retry_after_ms", 0) / 1000 + 0.2)
    return seen


nodes = one_node("--max-clock-jump-hours=48")
for meter in METERS:
    put("acme", 10**12, "lifetime", name=meter)
require(settle("PUT", "/v1/workspaces/acme", {"itemise": True})["status"] == "ok", "no itemising")
split("acme", 8)
for hour in range(48):
    settle("POST", "/v1/testing/skew", {"ms": hour * 3_600_000})
    at_once(lambda first: record(hour, range(first, first + 500)), range(0, 2000, 500), 2)
require(is_running(), "the node ended before the reads")

deadline = time.time() + 60
print(
    dict(
        collections.Counter(
            functools.reduce(operator.iadd, at_once(read, range(READERS), READERS), [])
        )
    )
)
time.sleep(3)
print(nodes.log(0)[-1][-100:])
verdict(
    f"after {READERS} callers have read, the node has {'not ' * is_running()}ended",
    not is_running(),
)
