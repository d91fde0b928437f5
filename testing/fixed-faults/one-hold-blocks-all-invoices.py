"""One customer's job holds budget across the end of the month, as it may for 24 hours. The other
customers' periods are final, and there must be a way to export them for their invoices, with the
open one named or marked.
"""

import time

from harness import SCRATCH, URL, Nodes, charge, put, require, settle, tallyhall, verdict

YEAR = time.gmtime().tm_year + 1
CUSTOMERS = [f"customer-{i}" for i in range(20)]

nodes = Nodes().start_all()
nodes.set_clocks(f"{YEAR}-01-31T23:40:00Z")
for customer in [*CUSTOMERS, "batch"]:
    put(customer, 1000)
    charge(customer, "work", 7)
hold = {"workspace": "batch", "key": "job", "amounts": {"t": 1}, "ttl_ms": 86_400_000}
require(settle("POST", "/v1/reserve", hold)["status"] == "allowed", "the hold was not taken")
nodes.set_clocks(f"{YEAR}-02-01T00:30:00Z")

done = tallyhall(
    "export",
    "--ended-between",
    f"{YEAR}-01-02",
    f"{YEAR}-02-01T00:01:00Z",
    "--set-aside",
    SCRATCH / "rest.json",
    "--url",
    URL,
)
print(f"exit {done.returncode}: {done.stderr.strip()[-200:]}")
missing = [customer for customer in CUSTOMERS if f'"{customer}"' not in done.stdout]
named = '"batch"' in (SCRATCH / "rest.json").read_text()
verdict(
    f"final periods that cannot be exported: {len(missing)} of {len(CUSTOMERS)}; the open one is named: {named}",
    missing or not named,
)
