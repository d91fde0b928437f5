"""Envoy's records must be billed if their token was good when they came.

A node takes 100 records in an outage, and is stopped. The others come back, the proxy's token is
revoked, and the node starts. CONTROL=1 leaves the token alone.
"""

from connectors_kit import CONTROL
from harness import require
from records_kit import Records

records = Records()
records.lose_majority()
records.send(100)
records.stop_their_node()
records.cluster.start(1, 2)
records.await_ready(1, 2)
if not CONTROL:
    answer = records.api.call("DELETE", "/v1/admin/tokens/proxy", node=1)
    require(answer["status"] == "ok", f"the token was not revoked: {answer}")
records.cluster.start(0)
records.judge()
