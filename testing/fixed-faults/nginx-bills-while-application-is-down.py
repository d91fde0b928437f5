"""A request that nginx could not hand to the application must not stay charged.

The application's port is closed while a user with 5 requests a month sends five. Once the
application is back, that user must be served.
"""

from connectors_kit import secured
from harness import eventually, require, verdict

from nginx_kit import nginx, serve, visit


def billed():
    row = api.usage("acme/subjects/ann")["requests"]
    return row["used"] - row["refunded"]


_, api = secured()
api.limit("acme", "requests", 5, per="subject")
nginx(api, api.token("proxy", "decide"))
codes = [visit()[0] for _ in range(5)]
require(all(code in (502, 503) for code in codes), codes)
eventually(lambda: billed() == 0, 5)
serve()
unserved, after = billed(), visit()[0]
verdict(f"{codes}, of which {unserved} are billed, and then {after}", unserved or after != 200)
