"""A `too_old` that a restore causes says so, and does not blame the retention.

The two causes need opposite actions (clients/README.md, "Work that could not be billed").
"""

import time
from datetime import UTC, datetime

from harness import SCRATCH, URL, Cluster, put, require, settle, tallyhall, verdict


def must(command):
    done = tallyhall(command, SCRATCH / "backup", "--url", URL)
    require(done.returncode == 0, f"{command} failed: {done.stderr[-400:]}")


cluster = Cluster("300m")
put("acme", 100)
must("backup")
cluster.close()
served = datetime.now(UTC).isoformat(timespec="milliseconds")
cluster = Cluster("300m")
must("restore")
time.sleep(3)
work = {"workspace": "acme", "key": "k", "amounts": {"t": 5}, "first_sent_at": served}
answer = settle("POST", "/v1/record", work)
verdict(answer, answer["status"] != "too_old" or "restore" not in answer["message"])
