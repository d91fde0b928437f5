"""The blocking Python client in forked and green-threaded servers, over TLS."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from socket import create_server

import httpx
import pytest
from cluster import Cluster
from conftest import INSTALLED

GUNICORN = "-m gunicorn --workers=2 --bind=fd://{socket} --graceful-timeout=5 web"
# These patch after the program is imported, in the same process.
GEVENT = """import web, socket; from gevent import monkey; monkey.patch_all()
from gevent.pywsgi import WSGIServer
listener = socket.socket(fileno={socket})
WSGIServer(listener, web.application).serve_forever()"""
EVENTLET = """import web, socket, eventlet, eventlet.wsgi; eventlet.monkey_patch()
listener = socket.fromfd({socket}, socket.AF_INET, socket.SOCK_STREAM)
eventlet.wsgi.server(listener, web.application)"""
SERVERS = {
    "forks": f"{GUNICORN} --preload".split(),
    "threads": f"{GUNICORN} --preload --threads=4".split(),
    "gevent": f"{GUNICORN} -k gevent".split(),
    "gevent after a fork": f"{GUNICORN} --preload -k gevent".split(),
    "gevent in place": ["-c", GEVENT],
    "gevent with real threads": ["-c", GEVENT.replace("patch_all()", "patch_all(thread=False)")],
    "eventlet": ["-c", EVENTLET],
}


@pytest.mark.parametrize("is_used_at_import", [False, True])
@pytest.mark.parametrize("server", SERVERS)
def test_a_server_bills_its_requests(
    server: str, is_used_at_import: bool, cluster: Cluster, workspace: str, tmp_path: Path
) -> None:
    environment = {
        "NODES": cluster.nodes[0]["http"],
        "TOKEN": cluster.token,
        "CA": str(cluster.ca),
        "USED_AT_IMPORT": workspace * is_used_at_import,
        "PYTHONPATH": str(INSTALLED / "python"),
        "HOME": str(tmp_path),
    }
    with create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/{workspace}"
        command = [sys.executable, *(it.format(socket=listener.fileno()) for it in SERVERS[server])]
        process = subprocess.Popen(
            command, cwd=INSTALLED, env=os.environ | environment, pass_fds=[listener.fileno()]
        )
    jobs = ["busy", *map(str, range(11))]
    try:
        with ThreadPoolExecutor(6) as callers:
            replies = list(callers.map(lambda job: httpx.get(f"{url}/{job}", timeout=30), jobs))
    finally:
        process.terminate()
        try:
            process.wait(30)
        finally:
            process.kill()
    assert [reply.text for reply in replies] == ["allowed"] * len(jobs)
    assert cluster.figures(workspace) == (2 * len(jobs), 0)
