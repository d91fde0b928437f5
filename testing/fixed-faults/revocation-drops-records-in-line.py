"""Revoking a proxy's token after an outage must not drop the records that still wait their turn.

A node takes 6,000 records while it doubts the token. The token is revoked 2 s after that node is
ready again, while slow disks keep most of the records waiting.
"""

import time

from harness import require
from outside_kit import metric
from records_kit import Records

records = Records()
records.lose_majority()
for _ in range(6):
    records.send(1000)
records.cluster.start(1, 2)
for node in (0, 1, 2):
    records.api.call("POST", "/v1/testing/slow", {"disk_ms": 150}, node=node)
records.await_ready(0)
time.sleep(2)
records.api.must("DELETE", "/v1/admin/tokens/proxy")
require(metric(records.api, "gateway_follow_ups") > 500, "too few records still waited")
records.judge()
