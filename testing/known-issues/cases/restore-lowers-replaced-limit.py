"""After a restore every period reads as before (R6). A customer gets a new anchor and goes on working; the backup
has everything. The former limit's row must read the same. With CONTROL=1 no work follows the new anchor."""

from harness import settle, verdict
from operator_kit import CONTROL, Books, backup, found

found([0])
b = Books()
b.put("acme", "t", 1000)
b.decide("charge", "acme", "a", {"t": 300})
b.workspace("acme", anchor="2026-01-02T00:00:00Z")
CONTROL or b.decide("charge", "acme", "b", {"t": 200})


def read(n):
    return [
        (r["limit"], r["used"], r["remaining"], r.get("deleted"))
        for r in settle("GET", "/v1/workspaces/acme/usage?include_deleted=true", node=n)["usage"]
    ]


backup()
before = read(0)
b.work, b.changes = [], []
print(b.restore().returncode)
verdict(f"before: {before}, after: {read(1)}", before != read(1))
