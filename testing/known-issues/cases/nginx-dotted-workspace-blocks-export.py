"""One customer's workspace is named `../../..`, which the rules allow. The invoices are exported
through deploy/nginx.conf.

Right: the export has every customer, as it has when a node is asked. CONTROL=1: the name is
`a/../b`.
"""

import os
import re
import shutil
import time
import urllib.parse
from pathlib import Path

from harness import PORT, SCRATCH, SPARE_PORT, program, require, spawn, tallyhall, verdict
from secured import Secured

nodes = Secured(1, "-Xmx400m", ("--warm-up-seconds=0",)).start_all()
for workspace in ("acme", "quillbyte", "a/../b" if os.environ.get("CONTROL") else "../../.."):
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
os.environ |= {"TALLYHALL_TOKEN": nodes.admin, "TALLYHALL_CA": str(keys / "ca.pem")}
direct, proxied = (
    tallyhall("export", f"--url=https://127.0.0.1:{port}") for port in (PORT, SPARE_PORT)
)
require(
    direct.returncode == 0 and len(direct.stdout.splitlines()) == 4,
    f"the export from a node failed: {direct.stderr}",
)
verdict(
    f"through nginx: exit {proxied.returncode}, {len(proxied.stdout.splitlines())} of 4 lines; {proxied.stderr.strip().splitlines()[-1][:300]}",
    proxied.stdout != direct.stdout,
)
