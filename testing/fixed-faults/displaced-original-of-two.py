"""Two nodes. node1 is cut off from node0, and runs on. Its folder is copied and started at another
address, where it has 70 s to move in. No disk is lost. With a copy whose original runs, and under a
partition, answers stay right; so the original must acknowledge nothing that is later gone.
CONTROL=1: three nodes. TRIGGER=pause: the original is frozen instead, and wakes with requests
waiting in its sockets.
"""

import collections
import http.client
import json
import os
import shutil
import time

from fleet import CONTROL, WORKSPACES, Fleet, audit, charge_all, limits, say
from harness import PORT, at_once, require, verdict

CUT = os.environ.get("TRIGGER") != "pause"
fleet = Fleet()
fleet.found(range(3 if CONTROL else 2))
limits(node=1, size=1000)
links = {w: http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=20) for w in WORKSPACES}
for link in links.values():
    link.connect()
require(len(charge_all("hello", 1)) == 24, "the charges failed")
if CUT:
    fleet.isolate(1)
    fleet.snapshot(1, fleet.data(3))
else:
    fleet.pause(1)
    time.sleep(0.2)
    shutil.copytree(fleet.data(1), fleet.data(3))
fleet.start(3, name="node1", seeds=[0, 3])
fleet.wait_live(3)
say("the copy is ready:", fleet.ready(3, 70))
first = charge_all("job", 3, amount=600)


def answer(w):
    try:
        return json.loads(links[w].getresponse().read())
    except (OSError, ValueError, http.client.HTTPException):
        return {"status": "lost"}


if CUT:
    by_original = charge_all("other", 1, 3, 600)
    fleet.isolate(1, "none")
else:
    for w, link in links.items():
        link.request(
            "POST",
            "/v1/charge",
            json.dumps({"workspace": w, "key": "other", "amounts": {"t": 300}}),
        )
    fleet.resume(1)
    answers = dict(zip(WORKSPACES, at_once(answer, WORKSPACES, 24), strict=False))
    say(
        "the original's answers:",
        dict(collections.Counter(each["status"] for each in answers.values())),
    )
    by_original = {
        (w, "other"): each["decided_at"]
        for w, each in answers.items()
        if each["status"] == "allowed"
    }
time.sleep(8)
found = audit(by_original, 0) + audit(first, 0)
require(found.total() > found["out of reach"], f"no charge could be checked: {dict(found)}")
verdict(
    f"the original's exit code: {fleet.process[1].poll()}; acknowledged charges: {dict(found)}",
    found["gone"] or found["decided again"],
)
