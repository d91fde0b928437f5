"""A webhook's host may have an underscore, as the names of container services often do.

No alert is raised, so nothing is sent. CONTROL=1 has a hyphen instead.
"""

import os

from harness import SPARE_PORT, Nodes, settle, verdict

host = "billing-api" if os.environ.get("CONTROL") else "billing_api"
Nodes().start_all()
answer = settle("PUT", "/v1/admin/webhook", {"url": f"http://{host}.localhost:{SPARE_PORT}/alerts"})
verdict(f"{answer['status']}: {answer.get('message', '')}", answer["status"] != "ok")
