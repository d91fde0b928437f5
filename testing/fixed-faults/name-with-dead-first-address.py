"""The webhook and the command line must reach a name whose first address refuses connections.

The names are in a hosts file of the processes' own. The receiver's has an underscore, as the names
of services in containers often do, and its path begins with two slashes.
"""

import os

from harness import (
    PORT,
    SCRATCH,
    Nodes,
    charge,
    eventually,
    put,
    require,
    tallyhall,
    verdict,
)

from webhook_kit import HOOK_PORT, receive

(SCRATCH / "hosts").write_text("127.0.0.2 localhost billing_api\n127.0.0.1 localhost billing_api\n")
options = f"-Xmx400m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file={SCRATCH}/hosts"
Nodes(1, java_options=options).start_all()
posts = receive()
os.environ["TALLYHALL_JAVA_OPTS"] = options
hook = f"http://billing_api:{HOOK_PORT}//alerts"
done = tallyhall("webhook", "set", hook, "--url", f"http://localhost:{PORT}")
if done.returncode:
    verdict(f"the command line failed: {done.stderr}", True)
put("acme", 10, alert_at=[100])
require(charge("acme", "all", 10)["status"] == "allowed", "the charge failed")
eventually(lambda: posts, 45)
verdict(f"{len(posts)} of 1 alerts came", not posts)
