"""A caller that closes its sending side still gets its answers, and a node tries for 2 s.

Eight patient callers each send a charge, close their sending side, and read. The followers are
frozen for 0.3 s in each half second, as behind a slow disk.
Every call is decided well within 2 s, so none may end `unknown`.
CONTROL=1: they keep both sides open.
"""

import collections
import json
import socket
import threading
import time
import uuid

from callers_kit import CONTROL, freeze, start_nodes, wake
from harness import PORT, put, raw_request, verdict

nodes = start_nodes(3)
put("acme", 10**12)
nodes.lead(0, "acme")
seen, early, until = collections.Counter(), [], time.time() + 12


def caller():
    while time.time() < until:
        with socket.create_connection(("127.0.0.1", PORT), 10) as link:
            began = time.time()
            body = {"workspace": "acme", "key": uuid.uuid4().hex, "amounts": {"t": 1}}
            link.sendall(raw_request("POST", "/v1/charge", body, "Connection: close\r\n"))
            if not CONTROL:
                link.shutdown(socket.SHUT_WR)
            status = json.loads(link.makefile("rb").read().partition(b"\r\n\r\n")[2])["status"]
            seen[status] += 1
            if status != "allowed" and time.time() - began < 1.5:
                early.append(round(time.time() - began, 2))
        time.sleep(0.2)


threads = [threading.Thread(target=caller) for _ in range(8)]
for it in threads:
    it.start()
while time.time() < until:
    freeze(nodes, 1, 2)
    time.sleep(0.3)
    wake(nodes, 1, 2)
    time.sleep(0.2)
for it in threads:
    it.join()
verdict(f"{dict(seen)}; {len(early)} were undecided within 1.5 s, after {early[:6]} s", early)
