"""Copies of data folders take nobody's place while their originals run.

Two nodes of three are cut off by a firewall that refuses new connections, as a stopped node does.
Copies of both are started beside the third. With CONTROL=1 there is no partition.
"""

import contextlib
import socket
import threading
import time

from fleet import CONTROL, Fleet, audit, charge_all, limits, say, status
from harness import PORT, verdict


class Rejecting(Fleet):
    def __init__(self):
        self.servers = {}
        super().__init__(proxied=True)

    def _proxy(self, to, server):
        self.servers[to] = server
        with contextlib.suppress(OSError):
            super()._proxy(to, server)

    def cut(self, *side):
        """The side's open connections to each other last. New ones to it are refused."""
        healed = self.side - set(side)
        super().cut(*side)
        for i in side:
            self.servers[i].shutdown(socket.SHUT_RDWR)
            self.servers[i].close()
        for i in healed:
            threading.Thread(
                target=self._proxy,
                args=(i, socket.create_server(("127.0.0.2", PORT + 20 + i))),
                daemon=True,
            ).start()


fleet = Rejecting()
fleet.found(range(3))
limits(size=1000)
for i in (1, 2):
    fleet.snapshot(i, fleet.data(i + 2))
if not CONTROL:
    fleet.cut(1, 2)
for i in (1, 2):
    fleet.start(i + 2, name=f"node{i}", seeds=[0, 3, 4])
say("the copies are ready:", ready := fleet.ready(3, 30 if CONTROL else 80) and fleet.ready(4, 20))
beside_copies = charge_all("job", 3 if ready else 0, 10, 600)
by_originals, later = charge_all("job", 1, 10, 600), charge_all("other", 1, 10, 400)
twice = sum(beside_copies.get(key, at) != at for key, at in by_originals.items())
fleet.cut()
time.sleep(15)
say(
    "exit codes:",
    {i: process.poll() for i, process in fleet.process.items()},
    fleet.log(1, "Displaced")[:1],
    fleet.log(0, "Refusing")[:1],
)
say("status through node0:", status().get("state"))
found = audit({**by_originals, **later}, 0, 10)
verdict(
    f"keys decided twice: {twice} of 24; the originals' acknowledged charges: {dict(found)}",
    twice or found["gone"],
)
