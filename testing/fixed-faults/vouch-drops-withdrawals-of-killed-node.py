"""Withdrawals must be finished after a vouch that lost nothing.

A node takes 6,000 in an outage, and is killed at once. One of the others stays dead, and the second
reboots, so the operator vouches for it. CONTROL=1 brings the dead node back instead.
"""

import time

from connectors_kit import CONTROL
from recovery_kit import NOTES

from withdrawals_kit import Withdrawals

requests = Withdrawals(6_000)
cluster = requests.cluster
cluster.kill(2)
time.sleep(3)
requests.lose_majority()
requests.withdraw()
cluster.kill(0)
command = [word for word in cluster.nodes[1]["command"] if not word.startswith("--boot-notes")]
cluster.nodes[1]["command"] = [*command, f"--boot-notes={NOTES}"]
cluster.start(0, 1)
time.sleep(20)
if CONTROL:
    cluster.start(2)
else:
    vouch = {"node": cluster.nodes[1]["name"], "accept_loss": True}
    requests.api.must("POST", "/v1/admin/vouch", vouch)
requests.judge()
