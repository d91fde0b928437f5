"""A hold that expires before its credit does is paid by that credit, also after an outage.

A prepaid stream reserves 10 of 1,000 credit, reports 500 and dies. Its hold expires 3 s before the
credit does. The node is down across both instants. The last report is billed when the hold expires,
and only what does not fit is overage (docs/streams.md). A crash "can cost time, but never a right
answer" (docs/promises.md). So every workspace must read used 500 and overage 0.
CONTROL=1 leaves the outage out.
"""

import os
import time
from datetime import UTC, datetime

from harness import Nodes, put, require, settle, split, usage, verdict

nodes = Nodes(1).start_all()
names = [f"{kind}{i}" for kind in ("whole", "split") for i in range(3)]
for name in names:
    put(name, 0)
    if name.startswith("split"):
        split(name, 4)
holds_end = time.time() + 6
credit_end = datetime.fromtimestamp(holds_end + 3, UTC).isoformat(timespec="milliseconds")
for name in names:
    grant = {"key": "paid", "amount": 1000, "expires_at": credit_end.replace("+00:00", "Z")}
    answer = settle("POST", f"/v1/workspaces/{name}/limits/t/grants", grant)
    require(answer["status"] == "granted", answer)
    for op, amount, status in (("reserve", 10, "allowed"), ("report", 500, "reported")):
        ttl = int((holds_end - time.time()) * 1000)
        body = {"workspace": name, "key": "stream", "amounts": {"t": amount}, "ttl_ms": ttl}
        answer = settle("POST", f"/v1/{op}", body)
        require(answer["status"] == status, answer)
require(time.time() < holds_end - 0.5, "the set-up was too slow")
outage = not os.environ.get("CONTROL")
if outage:
    nodes.process[0].kill()
    nodes.process[0].wait()
time.sleep(holds_end + 4 - time.time())
if outage:
    nodes.start_all()
time.sleep(3)
wrong = []
for name in names:
    row = usage(name)
    print(name, {field: row.get(field) for field in ("limit", "used", "held", "overage")})
    if (row["used"], row.get("overage", 0)) != (500, 0):
        wrong.append(name)
verdict(f"{len(wrong)} of {len(names)} bills are wrong: {wrong}", wrong)
