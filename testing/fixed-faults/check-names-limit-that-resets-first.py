"""Right: of several limits that lack room, a denial names the one that resets last, with that one's `resets_at` (API7).

A workspace has used up its month, and each of its users has used up a limit of an hour too. A charge names the month,
and a check must name it as well, split or not. CONTROL=1 leaves the users room in their hour.
"""

import collections
import os
import time
from datetime import UTC, datetime

from harness import Nodes, put, require, settle, split, verdict

CONTROL, USERS = os.environ.get("CONTROL") == "1", [f"user-{i}" for i in range(20)]
Nodes(3).start_all()
anchor = datetime.fromtimestamp(int(time.time()) - 60, UTC).isoformat().replace("+00:00", "Z")


def ask(op, workspace, user, amount, key=None):
    body = {
        "workspace": workspace,
        "subject": user,
        "amounts": {"t": amount},
        **({"key": key} if key else {}),
    }
    return settle("POST", f"/v1/{op}", body)


named = {}
for workspace in ("whole", "split"):
    put(workspace, 10 * len(USERS), "month", name="monthly", meter="t", anchor=anchor)
    put(
        workspace,
        20 if CONTROL else 10,
        "hour",
        name="hourly",
        meter="t",
        per="subject",
        anchor=anchor,
    )
    if workspace == "split":
        split(workspace, 4, pin=True)
    for user in USERS:
        require(
            ask("charge", workspace, user, 10, f"first-{user}")["status"] == "allowed",
            "a charge was refused",
        )
    time.sleep(3)
    for op in ("charge", "check"):
        answers = [
            ask(op, workspace, user, 1, f"more-{user}" if op == "charge" else None)
            for user in USERS
        ]
        require(all(a["status"] == "denied" for a in answers), f"not denied: {answers}")
        named[workspace, op] = collections.Counter(a["limit"] for a in answers)
        shown = next((a for a in answers if a["limit"] == "hourly"), answers[0])
        print(
            workspace,
            op,
            dict(named[workspace, op]),
            {k: shown.get(k) for k in ("resets_at", "retry_after_ms")},
        )
require(not named["whole", "charge"]["hourly"], "even an unsplit charge names the hour")
wrong = sum(count["hourly"] for count in named.values())
verdict(f"{wrong} of 80 denials name the hour, though the month is used up", wrong)
