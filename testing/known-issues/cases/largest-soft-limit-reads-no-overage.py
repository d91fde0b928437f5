"""Work beyond a soft limit is overage (docs/alerts.md).

A soft limit of 2^53 - 1, the largest size, is charged its size and then 500. That charge must be
refused or read as overage. CONTROL=1 has a size of 1,000.
"""

from harness import Nodes, charge, put, require, usage, verdict
from money_kit import CONTROL

size = 1000 if CONTROL else 2**53 - 1
Nodes(1).start_all()
put("acme", size, soft=True)
require(charge("acme", "all", size)["status"] == "allowed", "the size was not allowed")
status = charge("acme", "more", 500)["status"]
overage = usage("acme")["overage"]
verdict(
    f"500 more was {status}, and the overage is {overage}", status == "allowed" and overage != 500
)
