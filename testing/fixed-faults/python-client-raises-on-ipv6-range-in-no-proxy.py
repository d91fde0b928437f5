"""The Python client must reach a node that `NO_PROXY` names, and give an answer.

The environment has a proxy for other hosts. `NO_PROXY` names the node, and also a range of IPv6
addresses, as in a cluster with both kinds. CONTROL=1 leaves that range out.
Right is that the charge is allowed. It needs a Python with httpx, named in PYTHON.
"""

from clients_kit import CONTROL, start
from harness import PORT, put, verdict
from operator_kit import found

CALLER = """
import os
from tallyhall import Client
try:
    print(Client(os.environ["URL"]).charge("acme", {"t": 1}).status)
except Exception as error:
    print("raised", repr(error))
"""
PROXY = {"HTTPS_PROXY": f"http://127.0.0.1:{PORT + 20}"}
found([0])
put("acme", 10)
caller = start(
    CALLER,
    env={**PROXY, "NO_PROXY": "127.0.0.1"}
    if CONTROL
    else {**PROXY, "NO_PROXY": "127.0.0.1,fd00::/8"},
)
outcome = caller.communicate(timeout=60)[0].strip()
verdict(f"the charge: {outcome}", outcome != "allowed")
