"""A cluster that is down to two nodes gets a third again under load, and the last node's time of
day is two hours ahead, as on a machine whose hardware clock is in local time. One wrong clock of
three must change nothing: every stamp stays within a second of the true time, and no hold of 30
minutes expires. Needs a C compiler. CONTROL=1 gives that node a right clock.
"""

import itertools
import os
import shutil
import threading
import time

from harness import (
    at_once,
    call,
    charge,
    end,
    eventually,
    instant,
    put,
    require,
    settle,
    verdict,
)

from clocks_kit import ClockedNodes


def caller(me):
    for n in itertools.count():
        requests = [
            {"op": "charge", "workspace": w, "key": f"{me}-{n}-{i}", "amounts": {"t": 1}}
            for w in workspaces
            for i in range(5)
        ]
        call("POST", "/v1/batch", {"requests": requests})
        time.sleep(0.05)


nodes = ClockedNodes().start_all()
end(nodes.process[2])
removed = eventually(
    lambda: call("POST", "/v1/admin/remove", {"node": "node2"})["status"] == "ok", 40
)
require(removed, "node2 was not removed")
shutil.rmtree(nodes.data(2))
workspaces = [f"w{n}" for n in range(40)]
for workspace in workspaces:
    put(workspace, 10**9)
    hold = {"workspace": workspace, "key": "hold", "amounts": {"t": 5}, "ttl_ms": 1_800_000}
    require(settle("POST", "/v1/reserve", hold).get("hold") == "open", "no hold")
for me in range(2):
    threading.Thread(target=caller, args=(me,), daemon=True).start()
time.sleep(5)
nodes.set_time_of_day(2, 0 if os.environ.get("CONTROL") else 7200)
nodes.start(2)
nodes.wait_ready()
time.sleep(20)
print(
    *(line[11:160] for line in nodes.log(2) if "MajorityClock" in line or "serves HTTP" in line),
    sep="\n",
)
stamps = at_once(lambda w: instant(charge(w, "last")["decided_at"]) - time.time(), workspaces, 8)
ends = [settle("POST", "/v1/commit", {"workspace": w, "key": "hold"})["status"] for w in workspaces]
wrong = [ahead for ahead in stamps if ahead > 1]
figure = f"20 s after the join, {len(wrong)} of 40 workspaces stamp ahead, by up to {max(wrong, default=0):.0f} s"
verdict(
    f"{figure}; holds of 30 minutes that expired: {ends.count('expired')}",
    wrong or "expired" in ends,
)
