"""watch.py PID SLOT START SECONDS: when the node was ready, and each second its metrics and its user and system time."""

import http.client
import json
import ssl
import sys
import time
from pathlib import Path

pid, slot, start, seconds = sys.argv[1], *map(int, sys.argv[2:5])
here = Path(__file__).parent
head = {"Authorization": "Bearer " + (here / "secrets/admin.token").read_text().strip()}
tls = ssl.create_default_context(cafile=here / "secrets/ca.pem")
link = None


def get(path):
    global link
    try:
        link = link or http.client.HTTPSConnection("localhost", 7400, context=tls, timeout=3)
        link.request("GET", path, headers=head)
        r = link.getresponse()
        return r.status, r.read().decode()
    except Exception:
        link = None
        return 0, ""


out = {"rows": []}
while time.time() < start:
    if get("/health/ready")[0] == 200:
        out["ready"] = round(time.time() - slot, 1)
        break
    time.sleep(0.5)
SUMS = ("attempt_seconds", "log_write_seconds", "attempts_total", "decision_thread_busy", "gc_seconds")
GAUGES = ("leaders", "slow", "price", "fullness", "replicas ", "waiting_requests")
before = None
for second in range(20, seconds + 1):
    time.sleep(max(0, start + second - time.time()))
    now, row = {}, {}
    for line in get("/metrics")[1].splitlines():
        if line.startswith("tallyhall_"):
            name, value = line[10:].rsplit(" ", 1)
            if line[10:].startswith(SUMS):
                now[name] = float(value)
            elif line[10:].startswith(GAUGES) and float(value):
                row[name] = round(float(value), 2)
    try:
        s = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()
        now["user"], now["system"] = int(s[11]), int(s[12])
    except OSError:
        pass
    if before:
        row.update(
            {k: round(v - before.get(k, 0), 4) for k, v in now.items() if v != before.get(k, 0)}, second=second - 1
        )
        out["rows"].append(row)
    before = now
json.dump(out, sys.stdout, separators=(",", ":"))
