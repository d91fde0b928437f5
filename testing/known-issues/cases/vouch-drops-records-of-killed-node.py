"""Envoy's records must be billed after a vouch that lost nothing.

A node takes 100 records in an outage, and is killed. One of the others stays dead, and the second
reboots, so the operator vouches for it. CONTROL=1 brings the dead node back instead.
"""

import time

from connectors_kit import CONTROL
from records_kit import Records
from recovery_kit import NOTES

records = Records()
cluster = records.cluster
cluster.kill(2)
time.sleep(3)
records.lose_majority()
records.send(100)
time.sleep(1)
cluster.kill(0)
command = [word for word in cluster.nodes[1]["command"] if not word.startswith("--boot-notes")]
cluster.nodes[1]["command"] = [*command, f"--boot-notes={NOTES}"]
cluster.start(0, 1)
time.sleep(20)
if CONTROL:
    cluster.start(2)
else:
    vouch = {"node": cluster.nodes[1]["name"], "accept_loss": True}
    records.api.must("POST", "/v1/admin/vouch", vouch)
records.judge()
