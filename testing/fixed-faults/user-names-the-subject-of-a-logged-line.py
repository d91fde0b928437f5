"""With the supplied settings, no user's header can change a charge (GW1).

nginx gets gateways/nginx-log.conf as docs/access-logs.md says, in front of an application that checks
API keys itself. One user adds a Basic header that names "victim", and another one that names "..".
With CONTROL=1 they send no such header.
"""

import contextlib
import http.client
import time

from edge_kit import (
    APP,
    CONTROL,
    PROXY,
    access_log,
    application,
    bill_once,
    nginx,
    one_node,
    visit,
)
from harness import SCRATCH, eventually, put, require, settle, usage, verdict

LOG = SCRATCH / "tallyhall.log"

one_node()
put("acme", 10**6, name="tokens")
require(settle("PUT", "/v1/workspaces/acme", {"itemise": True})["status"] == "ok", "no itemising")
application("7")
site = f"server {{ listen 127.0.0.1:{PROXY}; location / {{ proxy_pass http://127.0.0.1:{APP}; }} }}"
nginx(site, access_log(LOG))
require(eventually(LOG.read_text, 5), "nothing is logged")
for name in ("victim", ".."):
    if CONTROL:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PROXY)) as link:
            link.request("GET", "/")
            link.getresponse()
    else:
        visit(name)
require(eventually(lambda: LOG.read_text().count("\n") == 3, 5), "lines are missing")
bill_once(LOG, SCRATCH / "state")
time.sleep(1.5)
rows = settle("GET", "/v1/feed")["rows"]
misbilled = sum(row["amounts"]["tokens"] for row in rows if row.get("subject") == "victim")
free = 21 - usage("acme", "tokens")["used"]
verdict(f"{misbilled} tokens are billed to victim, and {free} to nobody", misbilled or free)
