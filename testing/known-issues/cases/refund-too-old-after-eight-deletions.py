"""A key can be refunded while it is remembered, unless one of its limits "has since been deleted about 256 times".

See api/http.md and docs/refunds.md. Beside a monthly limit that never changes, an operator puts a daily brake on the
same meter and deletes it again, eight times. A charge was made after the first deletion. Its refund must be made.
One node, no fault. CONTROL=1 deletes the brake seven times.
"""

import os
import time

from harness import Nodes, charge, put, require, settle, usage, verdict

Nodes(1).start_all()
put("acme", 1000)
for turn in range(7 if os.environ.get("CONTROL") else int(os.environ.get("TURNS", 8))):
    put("acme", 500, "day", "brake", meter="t")
    time.sleep(0.1)
    require(settle("DELETE", "/v1/workspaces/acme/limits/brake")["status"] == "ok", "no deletion")
    time.sleep(0.1)
    if turn == 0:
        require(charge("acme", "job", 400)["status"] == "allowed", "no charge")
        time.sleep(0.1)
answer = settle("POST", "/v1/refund", {"workspace": "acme", "key": "job"})
refunded = usage("acme").get("refunded", 0)
verdict(f"the refund got {answer}; {refunded} of 400 are refunded", refunded != 400)
