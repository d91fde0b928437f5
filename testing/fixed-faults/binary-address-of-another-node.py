"""`status` is not `healthy` while a node's binary address leads to another node (api/http.md).

A port mapping, which is a proxy here, comes to point at node0 by mistake. With CONTROL=1 it stays right.
"""

import contextlib
import socket
import threading
import time

import fleet
from fleet import CONTROL, charge_all, limits, status
from harness import PORT, spawn, verdict
from recovery_kit import Machines, wait_well

NODE0, NODE2 = PORT + 10, PORT + 12
target, links = NODE2, []


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def cut(*ends):
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
    cut(source, sink)


def map_port(listener):
    while True:
        caller = listener.accept()[0]
        links.append(caller)
        try:
            node = socket.create_connection(("127.0.0.1", target))
        except OSError:
            cut(caller)
            continue
        in_background(carry, caller, node)
        in_background(carry, node, caller)


def spawn_behind_the_mapping(command, **options):
    mapped = {f"--binary=127.0.0.1:{NODE2}": f"--binary=127.0.0.2:{NODE2}"}
    return spawn([mapped.get(word, word) for word in command], **options)


fleet.spawn = spawn_behind_the_mapping
in_background(map_port, socket.create_server(("127.0.0.2", NODE2)))
Machines("--lanes=2").found(range(3))
limits()
wait_well(range(3))
target = NODE2 if CONTROL else NODE0
cut(*links)
time.sleep(30)
decided, state = len(charge_all("k", 1, 10)), status(1)["state"]
verdict(
    f"{decided} of 24 charges are decided, and the cluster is {state}",
    decided < 24 and state == "healthy",
)
