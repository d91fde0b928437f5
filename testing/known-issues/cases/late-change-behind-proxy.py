"""A change of a limit that was given up on does not undo a later one.

A plain PUT goes through a proxy to a frozen node. The caller hangs up, repeats it at another node,
and then lowers the limit. The proxy still holds its own connection open when the node thaws. With
CONTROL=1 the proxy passes the hang-up on.
"""

import socket
import threading
import time

from fleet import CONTROL, Fleet
from harness import PORT, SPARE_PORT, call, charge, put, require, settle, verdict

PATH = "/v1/workspaces/acme/limits/t"


def relay(server, upstream):
    with server.accept()[0] as caller:
        while data := caller.recv(65536):
            upstream.sendall(data)
    if CONTROL:
        upstream.close()


fleet = Fleet()
fleet.found(range(3))
put("acme", 100)
fleet.pause(0)
ends = (
    socket.create_server(("127.0.0.1", SPARE_PORT)),
    socket.create_connection(("127.0.0.1", PORT)),
)
proxy = threading.Thread(target=relay, args=ends, daemon=True)
proxy.start()
given_up = call("PUT", PATH, {"limit": 10**6, "period": "month"}, SPARE_PORT - PORT, timeout=2)
require(given_up["status"] == "lost", f"the frozen node answered: {given_up}")
proxy.join()
put("acme", 10**6, node=1)
put("acme", 10, node=1)
fleet.resume(0)
time.sleep(5)
size = settle("GET", PATH, node=1).get("limit")
require(size, "the limit cannot be read")
outcome = charge("acme", "job", 5000, node=1)["status"]
verdict(f"the limit was last set to 10 and is {size}; a charge of 5,000 is {outcome}", size != 10)
