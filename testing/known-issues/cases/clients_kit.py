"""Runs a caller's program with the checkout's Python client."""

import os
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

from harness import PORT, SCRATCH, SPARE_PORT, URL, require, spawn

CONTROL = os.environ.get("CONTROL") == "1"


def python():
    """One that has httpx: $PYTHON, this one, or the one that `./tallyhall test clients` makes."""
    own = Path(".tallyhall/clients/python/bin/python").absolute()
    for path in filter(None, [os.environ.get("PYTHON"), sys.executable, own, "/usr/bin/python3"]):
        check = [path, "-c", "import httpx"]
        if Path(path).exists() and subprocess.run(check, capture_output=True).returncode == 0:
            return path
    require(False, "no Python has httpx; name one in PYTHON")


def start(source, *words, **options):
    """The program finds the node in $URL or $SEED. Its input and output are pipes."""
    folder = SCRATCH / os.urandom(4).hex()
    folder.mkdir()
    file, command = folder / "main.py", [python(), "-u"]
    file.write_text(source)
    environment = {
        name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
    }
    environment |= {"URL": URL, "SEED": f"127.0.0.1:{PORT + 3}", "PYTHONDONTWRITEBYTECODE": "1"}
    environment |= {
        "PYTHONPATH": str(Path("clients/python/src").absolute()),
        **options.pop("env", {}),
    }
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    return spawn([*command, file, *map(str, words)], env=environment, **pipes, **options)


class Link:
    """Relays HTTP to the first node. While it `is_down`, it breaks each connection that is used.

    `on_request(data)` may wait, to delay those bytes. If it returns "unanswered", their answer is lost.
    """

    url = f"http://127.0.0.1:{SPARE_PORT}"

    def __init__(self, on_request=lambda data: None):
        self.is_down, self.on_request = False, on_request
        self.server = socket.create_server(("127.0.0.1", SPARE_PORT))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            caller, node, fates = (
                self.server.accept()[0],
                socket.create_connection(("127.0.0.1", PORT)),
                [],
            )
            for source, target in (caller, node), (node, caller):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.relay, args=(source, target, source is caller, fates), daemon=True
                ).start()

    def relay(self, source, target, is_request, fates):
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.is_down:
                if is_request:
                    fates.append(self.on_request(data))
                if is_request or "unanswered" not in fates:
                    target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_WR)
        with suppress(OSError):
            source.shutdown(socket.SHUT_RDWR)
