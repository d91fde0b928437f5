"""An `fsync` of a node's identity file fails with EIO. Right: the node stops with exit code 70, as
for any failed `fsync`. Answers stay right either way, since the file is written anew. CONTROL=1
fails a sync of the log instead.
"""

import os
import time

from harness import Nodes, call, eventually, is_healthy, put, require, verdict

from sync_kit import FailingSyncs

nodes, faults = Nodes(flags=("--warm-up-seconds=0",)), FailingSyncs()
nodes.start_all(**faults.environment)
put("w", 100)
faults.fail(nodes.data(0) / ("log-*" if os.environ.get("CONTROL") == "1" else "node-*"))
call(
    "POST", "/v1/admin/tokens", {"name": "t", "scopes": ["read"]}
)  # Tokens are kept in that file too.
require(eventually(lambda: faults.hits, 20), "no sync met the fault")
time.sleep(10)
code = nodes.process[0].poll()
print(nodes.log(0)[-1][:200])
verdict(
    f"after {faults.hits} failed syncs the node has exit code {code}; ready: {is_healthy('ready')}",
    code != 70,
)
