"""Withdrawals must be finished if their token was good when they came.

A node takes 100 in an outage, and is killed at once. The others come back, the proxy's token is
revoked, and the node starts. CONTROL=1 leaves the token alone.
"""

from connectors_kit import CONTROL
from harness import require

from withdrawals_kit import Withdrawals

requests = Withdrawals(100)
requests.lose_majority()
requests.withdraw()
requests.cluster.kill(0)
requests.cluster.start(1, 2)
requests.await_ready(1, 2)
if not CONTROL:
    answer = requests.api.call("DELETE", "/v1/admin/tokens/proxy", node=1)
    require(answer["status"] == "ok", f"the token was not revoked: {answer}")
requests.cluster.start(0)
requests.judge()
