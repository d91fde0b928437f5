"""The Python client reads every workspace's usage through deploy/nginx.conf.

The workspace is named `../../..`, which the rules allow. With CONTROL=1 it is `a/../b`.
"""

import importlib.util
import os
import re
import shutil
import sys
import time
import urllib.parse
from pathlib import Path

from harness import PORT, SCRATCH, SPARE_PORT, program, require, spawn, verdict
from secured import Secured

require(importlib.util.find_spec("httpx"), "install httpx")
sys.path.insert(0, "clients/python/src")
DOTTED = "a/../b" if os.environ.get("CONTROL") else "../../.."
nodes = Secured(1, "-Xmx400m", ("--warm-up-seconds=0",)).start_all()
for workspace in ("acme", DOTTED):
    nodes.put(urllib.parse.quote(workspace, safe=""), 1000)
keys = SCRATCH / "secrets"
shutil.copy(keys / "ca.pem", SCRATCH)
shutil.copy(keys / "node/node.pem", SCRATCH / "proxy.pem")
shutil.copy(keys / "node/node-key.pem", SCRATCH / "proxy.pem.key")
site = (
    Path("deploy/nginx.conf")
    .read_text()
    .replace("/etc/tallyhall", str(SCRATCH))
    .replace("listen 443", f"listen 127.0.0.1:{SPARE_PORT}")
)
site = re.sub(r"10\.0\.0\.\d:7400", f"127.0.0.1:{PORT}", site)
folders = "".join(
    f"{kind}_temp_path {SCRATCH}/{kind};"
    for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
)
(SCRATCH / "nginx.conf").write_text(
    f"daemon off; master_process off; pid {SCRATCH}/nginx.pid; events {{}}\nhttp {{ access_log off; {folders}\n{site}\n}}"
)
spawn([program("nginx", "nginx"), "-e", SCRATCH / "nginx.log", "-c", SCRATCH / "nginx.conf"])
time.sleep(1)
with importlib.import_module("tallyhall").Client(
    f"https://127.0.0.1:{SPARE_PORT}", token=nodes.admin, ca=str(keys / "ca.pem"), timeout=3
) as client:
    require(client.usage("acme").status == "ok", "nginx does not pass calls on")
    status = client.usage(DOTTED).status
verdict(f"the usage of {DOTTED} through nginx: {status}", status != "ok")
