"""After a restore every period reads as before, or else is named, however many calls it has.

On a cluster of 0.6.0, a hold overruns after a move from a soft plan to a hard one with credit, and
then the limit is deleted. The log also has 20,000 calls of nothing. With CONTROL=1 it has none.
"""

import json
import time

from harness import require, settle, verdict
from operator_kit import BACKUP, CONTROL, Books, now
from upgrade_kit import found_old, old_command

found_old()
b, w = Books(), "acme"
b.plan("soft", {"t": {"limit": 1000, "period": "month", "soft": True}})
b.plan("roll", {"t": {"limit": 500, "period": "month", "rollover": 500}})
b.workspace(w, plan="soft")
b.decide("reserve", w, "one", {"t": 350}, ttl_ms=900_000)
b.grant(w, "t", "a", 300, expires_at="never")


def rows(query="", node=0):
    return settle("GET", f"/v1/workspaces/{w}/usage{query}", node=node)["usage"]


for step in (
    lambda: old_command("backup", BACKUP),
    lambda: b.grant(w, "t", "b", 300),
    lambda: b.decide("charge", w, "job", {"t": 410}),
    lambda: b.grant(w, "t", "c", 300, expires_at="never"),
    lambda: b.workspace(w, plan="roll")["line"].update(usage=rows()),
    lambda: b.decide("commit", w, "one", {"t": 900}),
    lambda: b.delete(w, "t"),
):
    time.sleep(1.5)
    step()
empty = [{"key": f"empty-{i}", "amounts": {"t": 0}} for i in range(0 if CONTROL else 20_000)]
b.work += [b.work[0] | fields for fields in empty]
b.changes.append({"op": "format", "version": 6, "time": now()})


def read(node):
    return [(r["used"], r["overage"]) for r in rows("?include_deleted=true", node)]


before = read(0)
done = b.restore("--accept-guesses")
require(done.returncode == 0, f"the restore was refused: {done.stderr}")
after, named = read(1), json.loads(done.stdout)["undetermined"]
lost = sum(map(sum, before)) != sum(map(sum, after))
verdict(
    f"(used, overage) before: {before}, after: {after}; named: {len(named)}",
    lost or (before != after and not named),
)
