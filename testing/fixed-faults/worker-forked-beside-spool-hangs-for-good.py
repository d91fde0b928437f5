"""The Python client works in forked servers (CL12).

An application makes a client with a spool folder, which has one bill from before a restart. It runs
under `gunicorn --preload` with one worker, and is started up to 25 times. Each request makes a
charge, on a healthy cluster. CONTROL=1: the folder is empty.
"""

import urllib.request

from callers_kit import Caller, leave_bill, start_nodes
from clients_kit import python
from harness import PORT, SCRATCH, eventually, put, require, verdict

APP = """
import os
from tallyhall import Client, Unchecked

client = Client(os.environ["URL"], timeout=1.5, unchecked=Unchecked({"t": 1000}, os.environ["SPOOL"]))


def app(environ, respond):
    respond("200 OK", [])
    return [client.charge("acme", {"t": 1}).status.encode()]
"""


def ask():
    try:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return direct.open(f"http://127.0.0.1:{PORT + 20}", timeout=20).read().decode()
    except OSError:
        return None


start_nodes()
put("acme", 10**9)
put("other", 10**9)
(SCRATCH / "app.py").write_text(APP)
stuck = []
while len(stuck) < 25 and sum(stuck) < 3:
    name = f"start{len(stuck)}"
    command = [
        python(),
        "-m",
        "gunicorn",
        "--preload",
        "--chdir",
        SCRATCH,
        "-b",
        f"127.0.0.1:{PORT + 20}",
        "app:app",
    ]
    server = Caller(command, {"SPOOL": str(leave_bill(SCRATCH / name, name))})
    try:
        require(eventually(ask, 30), "gunicorn did not start")
        stuck.append(not any(ask() == "allowed" for _ in range(2)))
    finally:
        server.process.terminate()
        server.wait()
verdict(f"in {sum(stuck)} of {len(stuck)} starts, the worker never got an answer", any(stuck))
