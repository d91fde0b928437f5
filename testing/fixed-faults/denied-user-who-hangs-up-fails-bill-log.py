"""`bill-log` names only what it could not bill or refund. A denial needs neither.

Behind the shipped Traefik settings, a user who is over the limit hangs up within 9 ms, 300 times.
`--once` must exit 0 and reject nothing. CONTROL=1: the user has room.
"""

import base64
import socket
import subprocess
import time

from connectors_kit import secured
from edge_kit import CONTROL, PROXY, SMALL_HEAP, application, rejected, traefik, visit
from harness import LAUNCHER, PORT, SCRATCH, eventually, require, verdict

LOG = SCRATCH / "tallyhall.log"
cluster, api = secured("300m", "--", "--warm-up-seconds=0")
api.limit("acme", "requests", 1000 if CONTROL else 1)
token = api.token("proxy", "decide", "billing")
application()
traefik(api, token, LOG)
require(eventually(lambda: visit() == 200, 20), "no request was served")
for _ in range(50):
    visit()
for i in range(300):
    with socket.create_connection(("127.0.0.1", PROXY)) as link:
        link.sendall(
            b"GET / HTTP/1.1\r\nHost: x\r\nAuthorization: Basic %s\r\n\r\n"
            % base64.b64encode(b"ann:pw")
        )
        time.sleep(i % 30 * 0.0003)
time.sleep(4)
command = [LAUNCHER, "bill-log", LOG, "--state", SCRATCH / "state", "--once"]
command += ["--url", f"https://127.0.0.1:{PORT}", "--ca", api.ca]
done = subprocess.run(command, env=SMALL_HEAP | {"TALLYHALL_TOKEN": token}, capture_output=True)
whys = [line["why"] for line in rejected(SCRATCH / "state")]
verdict(
    f"--once exits {done.returncode}, and rejects {len(whys)} lines: {set(whys)}", done.returncode
)
