"""node5's certificate expires, and its open links go on. A peer stops cleanly, one of its ranges
moves with node5's vote, and the peer starts again. It must become ready. Takes 2 minutes.
CONTROL=1 gives node5 a certificate that lasts.
"""

import os
import subprocess
import time

os.environ["SECURE"] = "1"

from fleet import CONTROL, Fleet, call, ranges, status
from harness import SCRATCH, program, require, verdict

SECRETS = SCRATCH / "secrets"
SIGNING = """[ca]
default_ca=own
[own]
database=index
new_certs_dir=.
rand_serial=yes
default_md=sha256
policy=names
x509_extensions=node
[names]
commonName=supplied
[node]
extendedKeyUsage=serverAuth,clientAuth
subjectAltName=IP:127.0.0.1
"""


def sign_until(end: float) -> None:
    """For the nodes that start from now on."""
    (SECRETS / "signing").write_text(SIGNING)
    (SECRETS / "index").write_text("")
    until = time.strftime("%y%m%d%H%M%SZ", time.gmtime(end))
    for words in (
        "req -new -key node/node-key.pem -subj /CN=node -out request",
        "ca -batch -notext -config signing -cert ca.pem -keyfile ca-key.pem -in request"
        f" -enddate {until} -out node/node.pem",
    ):
        command = [program("openssl", "openssl"), *words.split()]
        subprocess.run(command, cwd=SECRETS, check=True, capture_output=True)


fleet, slots = Fleet(), list(range(6))
for slot in slots[:5]:
    fleet.start(slot, seeds=slots, founders=6)
fleet.wait_live(*slots[:5])
expiry = time.time() + 30
sign_until(expiry + (3600 if CONTROL else 0))
fleet.start(5, seeds=slots, founders=6)
fleet.wait_ready(*slots)
sign_until(expiry + 3600)
time.sleep(max(0, expiry + 6 - time.time()))

shared = next(each for each in ranges() if "node5" in each["replicas"] and not each["learners"])
source, restarted = (slot for slot in slots[:5] if f"node{slot}" in shared["replicas"])
target = next(slot for slot in slots if f"node{slot}" not in shared["replicas"])
fleet.stop(restarted)
move = {"range": shared["id"], "from": f"node{source}", "to": f"node{target}"}
answer = call("POST", "/v1/admin/move", move, source, timeout=8)
require(answer["status"] in ("ok", "lost"), f"the move was refused: {answer}")
fleet.start(restarted, founders=None)
fleet.wait_live(restarted)

ready = fleet.ready(restarted, 25)
reasons = {wait["waits_for"] for wait in status(restarted).get("recovering", [])}
verdict(f"ready 25 s after a clean restart: {ready}; it waits for {sorted(reasons)}", not ready)
