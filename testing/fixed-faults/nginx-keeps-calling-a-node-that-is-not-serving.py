"""Right: behind deploy/nginx.conf, callers are served while one node of three is cut off from its
peers and every range decides. docs/deploy.md gives "It checks /health/serving" as a rule for proxies,
and offers that file as one that keeps the rules. Or else the page says that nginx does not.

CONTROL=1 cuts nothing.
"""

import collections
import json
import re
import time
from pathlib import Path

from harness import PORT, SCRATCH, at_once, eventually, program, require, spawn, verdict
from trial_kit import CONTROL, Secured, done, fetch

SLOTS, FRONT = (0, 1, 2), PORT + 20
nginx = program("nginx", "nginx")
cluster = Secured()
cluster.found(SLOTS)
done("limits", "set", "acme", "t", 10**6, "--period", "month", **cluster.admin())
token = done("tokens", "create", "app", "--scopes", "decide", **cluster.admin()).strip()

site = Path("deploy/nginx.conf").read_text()
site = re.sub(r"10\.0\.0\.(\d):7400", lambda m: f"127.0.0.1:{PORT + int(m[1]) - 1}", site)
site = site.replace("listen 443", f"listen 127.0.0.1:{FRONT}")
for shipped, ours in (
    ("proxy.pem.key", "node-key.pem"),
    ("proxy.pem", "node.pem"),
    ("ca.pem", "ca.pem"),
):
    site = site.replace(f"/etc/tallyhall/{shipped}", str(cluster.secrets / "node" / ours))
kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
folders = "".join(f"{kind}_temp_path {SCRATCH / kind};" for kind in kinds)
(SCRATCH / "nginx.conf").write_text(
    f"daemon off; master_process off; pid {SCRATCH}/pid; events {{}} http {{ access_log off; {folders}\n{site} }}"
)
spawn([nginx, "-e", SCRATCH / "nginx.log", "-c", SCRATCH / "nginx.conf"])
front = f"https://127.0.0.1:{FRONT}"
require(eventually(lambda: fetch(f"{front}/health/live", ca=cluster.ca), 20), "nginx did not start")

if not CONTROL:
    cut = cluster.call(2, "/v1/testing/partition", {"from": "servers", "for_ms": 120_000})
    require(cut["status"] == "ok", f"no cut: {cut}")
    away = eventually(lambda: cluster.call(2, "/health/serving")["status"] != "ok", 30)
    require(away, "node2 still says that it serves")


def charge(key):
    body = {"workspace": "acme", "key": key, "amounts": {"t": 1}}
    return json.loads(fetch(f"{front}/v1/charge", body, token, cluster.ca) or '{"status":"lost"}')[
        "status"
    ]


begun = time.time()
while time.time() < begun + 15:
    charge(f"early-{time.time()}")
    time.sleep(0.1)
answers = collections.Counter(at_once(charge, [f"k{i}" for i in range(90)], 3))
state = cluster.call(0, "/v1/admin/status")
admitted = re.search(r"nginx (cannot|does not|makes no)", Path("docs/deploy.md").read_text())
refused = 90 - answers["allowed"]
verdict(
    f"after 15 s, with the cluster {state['state']}, {refused} of 90 calls through nginx got no decision: {dict(answers)}",
    refused > 5 and not admitted,
)
