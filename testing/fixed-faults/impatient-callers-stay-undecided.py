"""Reserves on a scarce budget must be decided within their deadline, through a split.

Links delayed by 40 ms stand in for full machines. The callers drop each answer that takes over 100 ms.
CONTROL=1 has them wait and resend as the Java client does.
"""

import json
import os

from bench_kit import all_are_decided

options = ["--scale", 0.08, "--duration", 30, "--rehearse", 5, "--nodes", 3, "--jvm-option=-Xmx2g"]
options += ["--set", "events.0.at_s=22", "--set", "events.1.at_s=29"]
options += ["--set", "groups.quillbyte.client.deadline_ms=8000"]
options += ["--set", "groups.neighbours.count=200"]
for node in (1, 2, 3):
    slow = {"at_s": 8, "do": "slow", "server": f"node:node{node}", "for_s": 21, "delay_ms": 40}
    options += ["--event", json.dumps(slow)]
if os.environ.get("CONTROL"):
    options.append("--library-resends")
all_are_decided("long-holds", "quillbyte", *options)
